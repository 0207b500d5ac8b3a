# BUG-319: when `headline` fails searches

**Finder.** A developer (a model). The [first file](bug-319-saturated-host.md) has the symptom and the earlier runs.

**State.** These runs precede [the admission of reads](../search/read-admission.md).

## Cause

The searches exceed the host's processors. In one run of 46ff8ef with seed 1, 84,668 failed, and writes stalled for 11.4 s:

| Seconds | Stage | Cores of the query nodes | Failed searches |
| --- | --- | --- | --- |
| 0 to 20 | Before the upgrade | 14 to 16 | 0 |
| 20 to 25 | Before the upgrade | 24, which fills the host | 0 |
| 25 to 55 | Restart, and from second 36 conversion | 17 to 22 | 40,561 |
| 55 to 175 | Conversion | 13 to 20 | 0 |
| 175 to 195 | Conversion | 22 or more | 44,107 |
| 205 to 215 | After the upgrade | 23 | 0 |

The errors are `overload: the proxy has no idle processor` and `overload: no replica of shard N ... answered`, after 10 s of retries.

| Suspect | Finding |
| --- | --- |
| The conversion | Not the cause. All processes but query nodes, proxies and `bench` used 1.2 to 2.3 cores while searches failed, and 1.2 to 1.9 before the upgrade. |
| The restart | With seed 1, it coincides with the first failure. The three runs of f6fd9ab failed no search during it. |
| Difficult queries | Half of the queries are in a moving region. In one shard without a cluster, the regions of seconds 30 to 40 and 180 to 190 cost the most, 2.4 to 2.8 times the cheapest. |
| The second pass | `isWideSearch` started it for 0.4% of those queries. Each then scanned 937,000 codes instead of 167,000. The others scanned 9,000. |
| Hedges | On a busy host, 41% to 49% of the calls with a second pass ran twice. |
| Checksums | About a tenth of a query node's CPU profile. |
| Retries | During the refusals, the proxies use 5 to 6 cores instead of 3. Whether that prolongs the overload was not shown. |

One run of `failure` on 931c51a failed 112,066 searches, 30,464 of them before the upgrade began. It had no violation.

## The lock convoy in `bench`

In a `failure` run on a host that other work overloaded, 28,084 of the 30,000 search workers had an answer and waited for the mutex of the model, as did 2,971 writes.
The generator counts a search without a worker as failed, and the wait of a write as a stall.

**Fix.** The check of an answer reads the model without the mutex. A write publishes its acknowledgement before it takes the mutex. The traffic is unchanged.

**Tests.** `TestAnswersAreCheckedWhileAWriteHoldsTheModelMutex`, and `TestConcurrentWritesChangeNoVerdictOfAnEarlierRead` for the race detector.

**Effect.** None is established. The first minute of seed 1 improved in one run, but whole runs of f6fd9ab were worse than those of f22a829 with the same seeds.
They were not alternated with each other, and other commits lie between them. The remaining write stall was not explained.

| | f22a829 | f6fd9ab |
| --- | --- | --- |
| Failed searches | 34,015, 35,034, 0 | 76,170, 113,724, 2 |
| Longest write stall, s | 9.2, 7.3, 0.8 | 8.1, 10.1, 2.7 |
| Server CPU µs per search | 2,160, 2,227, 1,974 | 2,368, 2,363, 2,008 |
| That of a3fa6a5 in the alternated runs | 1,530, 1,615, 1,499, with other seeds | 1,747, 1,654, 1,388 |

## Failed attempts

Single runs of `headline --seed 1 --warmup 5s --baseline 20s --until finalized --tail 22s` with that fix, on three virtual machines:

| Change | Failed searches | Longest write stall, s | Query nodes' CPU µs per search |
| --- | --- | --- | --- |
| None | 19,595 | 4.2 | 1,936 |
| 1. While the hedge delay exceeds 12 ms, only calls to silent nodes are hedged. | 23,457 | 3.7 | 1,870 |
| 2. In a sixth of the hash space, the second pass of a wide search omits the probed lists, and covers at most as many others. | 12,879 | 4.9 | 1,706 |
| 1 and 2 | 18,901 | 6.0 | 1,718 |
| 3. A shedding queue refuses after 8 times its longest recent stall, if that exceeds 10 ms. | 32,672 | 4.7 | 1,845 |

The second also lowered the recall of 3 million rows in loose groups of 300 from 0.959 to 0.942. Without `isWideSearch`, a million such rows had as little as 0.82.

A fourth attempt ran that pass only if several of the best rows shared a list. That count does not separate loose groups from the rows of `headline`, and their recall fell to 0.85.

A later start of the shedding was not tried, because `TestSlightOverloadHasABoundedDelayAndRefusesNoStrongRead` bounds the wait at 600 ms.
