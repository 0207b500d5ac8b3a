# BUG-633: a long restore failed at the second restart of the leader

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The command ended at once with `no coordinator answered`.

**Cause.** The 30 s of retries included the time in which an attempt was working.

**Fix.** An attempt counts for at most 5 s. Restarting the time after each long attempt would retry for ever in a bucket outage.
`AlreadyExists` after a retry now says that an earlier attempt may have succeeded.

**Test.** `TestLongCallIsRetriedAtASecondFailover`.

**Cost.** A call whose attempts all fail slowly makes 7 of them.
