# Comparing a canary's rows with those of the previous release

**Problem.** `upgrade run` passed a query node that returned a wrong key ([BUG-2841](../bugs/bug-2841-limits-of-the-operators-commands.md)). A check must never halt a healthy upgrade, must add no setting, and must not slow the searches.

## Design

| Question | Choice | Why |
| --- | --- | --- |
| Who compares? | Each proxy of the new release | `seguectl` reaches no query node, and the leader may be an old one. The result is in `RequestCounts`, which old leaders pass on. |
| When? | Once a second, only while two serving replicas state different releases in their handshakes | A cluster of one release sends no call. A canary proxy usually has no clients, so their reads cannot be sampled. |
| Which rows? | The new node draws 16 random live rows, of 128 KiB at most, and both nodes look their keys up | All four reads are light ones. They need no index, and make no column resident. |
| At which position? | Both reads of a node use one pinned view. A comparison counts only if the end sequences and removal revisions are equal. | A grouped search already relies on equal rows at such a position. |
| What is compared? | The count, and the bytes of each field that a client can read | No release has changed those. One that does adds its feature to `comparisonFeatures`. |
| When does it halt? | After 5 consecutive differences. Each repetition also has the keys of the first. | Replicas load a repaired manifest at different times. One wrong row that was sampled once stays in the sample. |

## Rejected, by reading

| Option | Why |
| --- | --- |
| Take the keys from an approximate search | It was the first design, and would also test the index. But one search makes the columns of an unsearched collection resident, which can displace those of a busy one. |
| Take them from a query with a limit | That scans the shard's keys, or makes every replica build an index of them. |
| Compare filters or scores | 0.7.0 and 0.8.0 both corrected filters on purpose, and distance kernels differ between processors. A difference would halt the release that fixes a bug. |
| Use the connections of the clients' reads | The calls would count in the latency and the load by which reads are routed. |
| Count differences in total | Any rare harmless difference would halt a long upgrade. |

## Results

A build with an interval of 20 ms ran `segue-dev verify` with its faults, one seed each, on a shared machine.

| Peer | Workload | Equal | Different | At different positions | Failed |
| --- | --- | --- | --- | --- | --- |
| 0.7.0 | `--features` | 6,016 | 0 | 136 | 8 |
| 0.8.0 | `--features` | 6,115 | 0 | 231 | 23 |
| 0.8.0, generation 1 | `--heavy`, through an upgrade and a rollback | 321 | 0 | 15 | 0 |

In an idle cluster with 50,000 rows of 128 dimensions, 827 comparisons took about 2.4 ms of CPU time each at the proxy, and 1.2 ms at each query node, with their connections and a log line.
At one per second, that is 0.24% and 0.12% of a core, and only while the releases are mixed. The path of a client's read has no new work. The main benchmark was not run for this change.

## What it does not find

- Wrong filters, scores, hits or merges, and any defect of a proxy. `TestKnownBugUpgradePassesACanaryThatReturnsAWrongDistance` shows one.
- Wrong values in few rows: a canary stage of 30 s samples up to 480 rows of 30 shards.
- Anything with one replica, or beside a release before 0.7.0, which reports no position.
- Which replica is wrong. An old one that has diverged halts the upgrade too, and may have the only copy of its rows.

## What an independent tester (a model) found

- A build whose flush drops tombstones passed, and 35 of 70 deleted keys returned. Both replicas load the same wrong file.
- After a halt, an upgrade to a corrected build halts at once, because the wrong canary still serves. That is left as it is: the difference is real, and the halt prints the rollback.
- With 60 or 192 empty shards, a build with wrong counts passed in 3 of 4 runs, because each second drew one shard. A second now continues past up to 15 empty ones (`TestEmptyShardsDoNotDelayTheComparisonOfOneWithRows`), which costs up to 16 times the calls in such a cluster.
