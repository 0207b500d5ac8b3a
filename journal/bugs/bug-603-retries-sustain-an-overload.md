# BUG-603: retries and hedges sustained an overload

**Finder.** The developers' own fault run.

**Symptom.** A burst overloaded the peers of a slow query node. The cluster had not recovered 40 s after the fault's end. One proxy had up to 67,000 refused calls and
36,000 hedges per second, for 2,300 new searches.

| Cause | Fix | Test |
| --- | --- | --- |
| A read forgot a refusal while another replica's call was pending, and asked the replicas in turn until its deadline. | A refusal for overload is final for that read. The read fails if its last replica is silent. | `TestReadAsksEachOverloadedReplicaAtMostOnce`, `TestRefusedReadDoesNotWaitForASilentReplica` |
| Each refused read tried every replica, and the clients repeated it. | It skips the replicas that have refused another read meanwhile. | `TestRefusedReadSkipsOnlyTheReplicasThatHaveRefusedOthersMeanwhile` |
| 30 ms of silence hedged a node's whole backlog, without a budget. | The silence must also be half of the call's age. | `TestShortSilenceStallsOnlyTheRecentCallsOfABacklog` |

The fault run, on 24 machines, was not repeated with this commit.

**Cost.** A read that one replica has refused can fail with `UNAVAILABLE` although another would have answered it: that one has just refused a read of another queue, or is
silent for over 1 s ([BUG-670](bug-670-brief-silence-fails-a-refused-read.md)). A call that is already old when its node stops is hedged later.
