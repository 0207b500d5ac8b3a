# BUG-118: The repair of a tombstone file ignored the log

**Finder:** an independent tester (a model) of the documented limits.

**Symptom.** After the loss of a tombstone file, `repair --yes` restored 10 of 10 deleted rows, although the chunk of the delete was in the bucket.

**Cause.** The replacement was derived from the segments alone.

**Fix.** The repair first flushes the file's untrimmed, intact chunks again, and keeps the tombstone files of those tasks. It uses the ordinary flush task, which workers of every release run.
For a lost segment file it repeats the flush, and uses an output with the file's size and checksum.

**Tests.** `TestRepairOfATombstoneFileKeepsTheDeletesThatTheLogHas`, `TestRepairWritesALostSegmentAgainFromTheLog`.

**Cost.** The repair reads the untrimmed log, and writes segments that garbage collection deletes. Not measured.

**Remains.** Deletes that are in no file, cache or untrimmed chunk cannot be recovered, and the plan says so. A segment is still removed, even if the log has some of its rows, when the repeated flush fails or gives other bytes: after a compaction, a partial trim, a change of the generation, or with a smaller `--segment-bytes` than the default.
