# BUG-696: a standalone leader without the bucket kept its logs for a minute

**Finder.** A model, by reading. It was reproduced in the simulation only.

**Symptom.** Writes were refused for about a minute, although the peer was healthy.

**Cause.** The leader resigned after about 30 s, and its successor then began the 30 s for which a faulty owner keeps its logs.

**Fix.** An owner that has reported a bucket error since its first report of the term keeps its logs for 5 s.

**Test.** `TestLogsLeaveAStandaloneLeaderWithoutTheBucketSoonAfterItResigns`.

**Cost.** After an election at the end of an outage, an owner that recovers over 5 s later than the leader loses its logs.
