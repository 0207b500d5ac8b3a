# Replicas that stall, or have just restarted

**Problem.** With [250 million rows](../measurements/where-the-time-goes.md), a search waits for the slowest of 30 calls, on machines that lose 11% of their time to other tenants. Its p99 was 76 ms before the restart and 126 in it, against the echo's 65 and 75.
The suspects were a proxy that forgets a slow replica within 300 ms, its hedges, and a restarted replica that gets its reads at once.

**Method.** Four or six proxies of one cluster ran different variants at the same time, so they shared the noise of a host with a load average of 50 to 110. Each recorded the duration of 17,000 to 40,000 searches.
`segue-dev bench` sent 3,000 searches/s to 8 shards with two replicas. SIGSTOP stalled some replicas for 25 to 40 ms on average, for 7 to 40% of the time; up to eight shards had two such replicas.
A proxy's share of the clients differs, and equal variants differed by up to 12%.

| Change | p99, ms, without and with | Hedges per search | Kept |
| --- | --- | --- | --- |
| If a node has been silent for 15 ms, hedge unless the other is silent too | 29 and 26; 86 and 84; 41 and 39; 114 and 103 | 3% fewer to 24% more | Yes |
| The same after any silence | 38 and 32; 19 and 17; 29 and 24; 96 and 87; without stalls 15 and 16 | 15 to 40% more | No |
| [Add a node's slowest recent call to its latency](stalling-replicas-peak-latency.patch), with a half-life of 1 s | 38 and 37; on top of the row above, 32 and 28, 17 and 17, 24 and 24, 87 and 87 | 17% fewer to 14% more | No |
| The same with 4 s, or added once and not per unanswered call | 38 and 35; 38 and 37 | | No |
| [Raise a new replica's share over 1 s](stalling-replicas-slow-start.patch) | See below | | No |

**Hedges.** A hedge waited until the call had taken twice the other replica's mean latency, so that an overload causes none. But that mean stays high after a stall has ended, and on shared machines both replicas stall.
The gain of 3 to 10% is within the noise of one run, but had the same sign in all four, as had the p90's 3 to 14%. The wider rule gains more here. It also hedges more without any stall, and on separate machines each variant with more packets had a worse tail.

**Weights.** The guess that a proxy forgets too soon was wrong. A replica with a fifth of a core gets 9% of its shard's reads, and one that stalls for a sixth of the time gets 10%. A stall catches one batch of each proxy, which is hedged.

**Restarted replicas.** A replica copies its data before it serves. With a million rows, its slowest call in the first 20 ms took 2 ms to execute, and its mean was normal after those. A slow one loses its reads after one batch, because its unanswered calls raise its cost.
One replica was restarted 12 to 14 times, with two proxies for each variant. The p99 in ms of all searches after its return:

| Its machine | Variant | First 250 ms | Until 1 s |
| --- | --- | --- | --- |
| Healthy | At once | 11, 13 | 18, 15 |
| | Over 1 s | 19, 17 | 12, 14 |
| A fifth of a core | At once | 16, 22 | 16, 13 |
| | Over 1 s | 29, 19 | 15, 15 |

The ramp gains nothing, and would delay the relief of the other replica. The step that matters is the next one, to all of the shard's reads, and [the trial](../control/read-shifting.md) ramps and checks that.

**What remains.** While one of two replicas restarts, the other's stalls have no hedge. That is the likely cause of the 126 ms, and only a shorter load or a third replica removes it. No hedge covers a stall of the proxy.
A proxy whose own queue has not been empty for 100 ms hedges only after 250 ms of silence. That may explain the window of 240 ms before the upgrade, and was not tested.
