# BUG-3722: on a slow link, a replica's download never ended

**Finder.** An independent tester (a model) of rollouts.

**Symptom.** At 0.5 MiB/s, a replica of 68.5 MiB did not serve within 330 s, although the link needs 137 s. One run of 0.7.0 had finished.

**Wrong guess.** Repeated reads of the log. It also happens with no unflushed byte.

**Cause.** A GET of 4 MiB times out after 18 s. Four such parts share the link, so each needs 32 s, and each retry began at the part's first byte. By reading, 0.7.0 has the same timeouts and parts.
The reads of chunks and of a worker's inputs had the same fault.

**Fix.** A retry of a range continues after the bytes that have arrived, in the file cache and in `objstore.ReadRange`. Checksums cover the joined bytes.

**Rejected.** A timeout only for idle connections would keep a connection that trickles, which a retry now replaces.

**Tests.** `TestDownloadFinishesIfNoAttemptTransfersAWholePart` and `TestReadRangeContinuesAfterTheBytesOfAFailedAttempt`. In the tester's script, the replica now served after 148 s.

**Cost.** None without a failed attempt.
