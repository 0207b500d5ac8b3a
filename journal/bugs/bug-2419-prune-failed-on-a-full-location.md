# BUG-2419: prune failed on a full location

**Finder.** An independent tester (a model) of the backups.

**Symptom.** `prune` could not write its lock on a full disk. On a bucket over its quota, it and `create` retried silently for ever.

**Cause.** The lock needed a block, and no retry had a limit.

**Fix.** In a directory the lock is an empty file. On S3 a failing request is reported, and ends the command after 5 minutes. Where the quota refuses the lock, `--break-lock` prunes without it.

**Test.** `TestLockOfADirectoryNeedsNoSpace`, `TestExceededQuotaEndsACreationAndCanBePruned`.

**Cost.** An outage of a store of over 5 minutes ends a backup, which can be repeated. A disk without a free inode still refuses the lock.
