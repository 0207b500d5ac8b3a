# BUG-2323: an unserved shard multiplied the calls

**Finder.** The full-size run of 0.6.0, and an independent tester (a model) who reduced it to a case.

**Symptom.** After a crash of all servers, the proxies sent 414,000 failing calls per second to the query nodes that were loading. With two loading replicas and 25 searches/s, each search caused 190 to 290 refused calls.

**Cause.** Each read polled each replica by itself, every 25 ms, with its whole request. A refusal changed no state that another read saw.

**Fix.** The first read for which each replica of a shard is disconnected, loading or stale becomes the shard's *prober*, and polls as before. The other reads are parked, and call no shard at all. An answer to the probe returns them to the
proxy's queue as retries. That starts 64 of them, and 4 times the root of the backlog, and lets new reads overtake the excess. The calls of an outage are thus 40 per second for each replica, proxy and kind of read, at any search rate.

| Option | Result |
| --- | --- |
| Park on the route alone, until the leader lists a serving replica | Not built. A replica can be cut off from the leader alone, and a leader can be absent. |
| Each new read tries once, and then waits | Not built. With 30 shards of 2 replicas, 9,000 searches/s would still make 540,000 calls/s. |
| Park after any `READ_ERROR_UNAVAILABLE` | Not built. A node returns it also for an outdated schema or an unknown field, so one read would hold up the others for 10 s. |
| A mark that outlasts its reads | Not built. The first reads after an idle period would probe the recovered shards one by one. An outage ends with its last read instead. |
| **One prober for each shard, after a refusal of the shard itself** | Chosen. Released nodes have no code for that refusal, so its two messages are now part of the protocol. |

A prober that ends passes its shards to parked reads. A probe that has no answer for 250 ms releases them, because it may be a long scan on a replica that serves.

**Result.** 618 refused calls for 201 searches in 8 s, instead of 38,000 to 58,000. All were answered.
In one run each at 4,000 searches/s, both replicas of a shard were down for 5 s. 0.7.0 then failed 1,158 searches and repeated 5,533, and its proxies used 2.2 to 3.8 cores during the outage. With the fix none failed or was repeated, and they used at most 1.0.
The backlog took 6 s to drain, and new searches waited behind it. That build also had the faster load and the smaller calls of 0.8.0.

**Tests.** `TestReadsOfAnUnservedShardSendNoCallAndAreReleasedThroughTheQueue`, `TestParkedReadsContinueTheProbesOfACanceledRead`, `TestFailureOfOneReadParksNoOther`, `TestUnansweredProbeReleasesTheParkedReads`,
`TestProxyRecognizesTheRefusalsOfAMissingAndAStaleReplica`.

**Cost.** One atomic load for each dispatch. A released read can be refused for overload like any other, if the queue would take over 5 s.
