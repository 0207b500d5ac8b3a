# BUG-3310: a proxy that has lost most of its cores keeps its clients

**Finder.** [The full-size run of 0.8.0](../measurements/where-the-time-goes-in-0.8.0.md), with 250 million rows on separate machines.

**Symptom.** With 3.9 of its 6 cores stolen, one of nine proxies answered in 1.4 s on average for 8 s. The others took 18 to 34 ms and were half idle, and the cluster's p99 was 7.7 s. The proxy's read queue suspended the excess and refused nothing.
The leader ejected it about 8 s after the start. It returned, and was ejected four times in 2 minutes. Four further windows of 0.8 to 3 s each had one such proxy.

**Expected.** A proxy that reports queued reads while its peers have none loses its clients within about 2 s.

**Cause.** `ejectSlowNodesLocked` judges a proxy [only by the leader's probes](../control/slow-machines.md), which wait in no read queue. A proxy's report has no queue length, and only the conversion's budget reads its search latencies.

- 7 of 8 probes, 300 ms apart, must take 4 times the peers' median and 20 ms more. That needs at least 2 s, and two fast probes in a window prevent it.
- If a peer has recovered within 30 s, the proxy must stay slow for 5 s more.
- Without clients its probes can be fast, and it then returns after 30 s, although its cores may still be stolen.

The sum of the first two, about 7 s, is near the run's 8 s. We have not checked which of them applied there.

**Open. Left to try.** Report the age of each proxy's backlog (`readQueue.backlogStart`) and its available cores, as query nodes report theirs. Eject a proxy whose backlog lasts while most peers have none, without the wait among noisy peers, and readmit it only once it has its cores.
Latency or a backlog alone is not enough: one client's expensive searches would eject each proxy in turn.

**Test.** `TestKnownBugProxyWithSlowSearchesKeepsItsClients` is an expected failure. One of nine simulated proxies reports searches of 1.4 s, and is not ejected after 3 s, either because a peer has recovered or because its probes take only 10 ms.
`TestProxyWithSlowSearchesAndSlowProbesIsEjectedAmongSteadyPeers` passes the same check without those triggers. A fix that adds fields to the report must also set them in this test.
