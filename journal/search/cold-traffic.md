# The first traffic on a cold cluster

**Problem.** After a load or a start of the whole cluster, the first 4 s of traffic had a p99 of 2.5 s at full size ([BUG-2819](../bugs/bug-2819-first-traffic-is-slow.md)). We suspected effort 8, the builds of filter indexes, and the audits of a first proof.

## Which part matters

`headline` with 3 million rows on one query node and 1,500 searches/s, on a shared 32-core host. Two experimental builds had a fixed effort and no audits. Each row is one run.

| Build | CPU seconds of the node in the first second | In the next ones |
| --- | --- | --- |
| Unchanged | 1.6 | 0.8, then 0.6 to 0.7 |
| Effort 8, no audits | 1.5 | 0.8 |
| Effort 5, no audits | 1.2 | 0.6 |

So of one extra CPU second, the audits take 0.1, the effort 0.3, and the structures of a first use 0.6. A profile of another run has 0.41 s for the [resident copy](resident-ranges.md) of the vectors, 0.42 s for verified reads until that is complete,
and 0.29 s for the ordered codes of the filtered field. Scalar indexes had no part, because a node guesses them. **We had ranked the audits first, and they are last.**

On a separate 32-core machine, the full `headline` of 0.7.0 proved effort 5 with about 180 audits for each of its two classes, all in the first second. That second had a p99 of 76 ms and 15.7 cores of query nodes, and the next ones 10 ms and 10 to 13 cores.

## Options

| Option | Result |
| --- | --- |
| Limit the audits of a first proof to idle capacity | Not built. A proof is a fixed amount of work, about 3,000 searches' worth, so it adds at most that to a backlog: a third of a second at 9,000 searches/s. If effort 8 alone overloads the cluster, there is no idle capacity, and only audits end that. |
| Store the efforts and the filter uses in the bucket | Not built. It would also outlast a loss of etcd, but needs a format, and rules for garbage collection, `check`, backups and released nodes. |
| **Store them in etcd** | Chosen. Released nodes read no such key, and nothing refers to it. A class's ID already has the size of its codebook. |
| Copy the vectors and order the codes of a collection that nobody has searched | Not built. It would repeat for each compaction of a bulk load, and take 512 bytes per row for idle collections, and about 25 for each guessed field. |

The leader writes the value `search-hints` when it changes, at most every 2 s and at 1 KB/s. A new leader starts from it. It can be outdated, and an effort must not change for [unchanged rows](offset-pages.md#the-effort), so the first
calibration that a running proxy offers replaces it. A damaged value is ignored. A filter use still expires 30 to 40 minutes after its last read, also during a stop.

## Result

All servers were killed under 800 searches/s on 1.5 million rows, six times. Before every second start, the value was deleted.

| In the 5 s after the first answer | Without the value | With it |
| --- | --- | --- |
| CPU seconds of the query nodes | 5.2, 5.1, 4.6 | 2.8, 2.7, 2.9 |
| Audits | 215, 191, 196 | 27, 15, 26 |
| Seconds until the backlog was answered | 0.33, 0.59, 0.60 | 0.28, 0.22, 0.46 |

A search that waited for a shard is also prepared again when it is released. Without a connected replica it had effort 8 and the larger probes. That change was not measured by itself.

**What remains.** The very first traffic of a collection has nothing to restore. It still costs the extra CPU second for each 3 million rows of a node, and a second at effort 8.

## Preparing an idle collection

[This patch](cold-traffic-idle-preparation.patch) makes the vectors resident, and orders the codes of the guessed fields, when the idle rebuild runs and no filter use is known. That avoids the repetition during a bulk load.

`headline` with 1.5 million rows on one query node of 2 cores, and 1,000 searches/s after 30 s without traffic. The two builds ran at the same time on a shared host, twice.

| | Unchanged | With the patch |
| --- | --- | --- |
| CPU seconds of the node in the first second | 0.87, 0.83 | 0.64, 0.57 |
| The same in the fourth | 0.46, 0.47 | 0.34, 0.39 |
| p99 of the first second, ms | 55, 21 | 35, 11 |
| RSS of the idle node, MiB | 1,294, 1,259 | 1,405, 1,401 |

It saves about a quarter of the first second, and the effort and the audits remain. **It is not applied:**

- The idle delay is 10 µs per row, which is over 80 s for a shard of the full-size run. That run waited only 8 s for the cluster to settle, so the patch would probably have come too late.
- A restarted node does not know that a collection was never searched. In a rolling restart it would copy every idle collection, and those copies would rank like the ones in use. That was not measured.

A trigger that suits both would be the end of the indexing of a collection's first load, which only the leader knows.
