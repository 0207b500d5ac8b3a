# BUG-118: The repair of a tombstone file ignored the log

**Finder:** an independent tester (a model) of the documented limits.

**Symptom.** After the loss of a tombstone file, `repair --yes` restored 10 of 10 deleted rows, although the chunk of the delete was in the bucket.

**Cause.** The replacement was derived from the segments alone.

**Fix.** The repair first flushes the file's untrimmed, intact chunks again, and keeps the tombstone files of those tasks. It uses the ordinary flush task, which workers of every release run.

**Test.** `TestRepairOfATombstoneFileKeepsTheDeletesThatTheLogHas`.

**Cost.** The repair reads the untrimmed log, and writes segments that garbage collection deletes. Not measured.

**Remains.** Deletes that are in no file, cache or untrimmed chunk cannot be recovered, and the plan says so. A lost segment is not rebuilt from the log; that was not tried.
