# Pages by offset

## Problem

A page was cut from a search for `offset + limit` rows. That search scans more lists than the search of the previous page, so
it finds rows that the previous page missed, and the last rows of that page move into this one. On 100,000 static rows, half of
the queries repeated a row within 10 pages.

## Options

| Option | Result |
| --- | --- |
| Exact search for every offset above 0 | No fix: a first page that misses rank 3 returns rank 11, and so does the exact second page. It also costs a full scan. |
| Round every limit up to a fixed depth | Consistent only within that depth, and every first page pays for it. |
| Start a page after the last score of the previous one | No repeats, but a row that an earlier page missed is never returned, and the last pages are short. |
| Remember first pages in the proxy | Lost when the client reconnects, and it adds work to every search. |
| Tiers | Chosen. |

The first tier is the ordinary search for `limit` rows. Each later tier is four times as deep, and adds the hits that no earlier
tier has. A page repeats the searches of the earlier tiers, for their keys only. A first page costs what it did. Pages 2 to 4 cost two
searches, and pages 5 to 16 three, which run concurrently.

A row that one page missed appears on a later one, so scores are sorted within a page, but not always across pages.

## Equal searches must have equal results

The tiers removed every repeat on one query node, but not on three, with 5 shards of 2 replicas and 400,000 rows. The proxy put all shards
that it sent to one node into one call, so the grouping changed with the load, and a node's pruning depends on the share that it searches.
A call now has one *group*: the shards that have the same replicas. Placement already prefers equal sets of nodes.

| Queries of 100 that repeat a row, generations 1 and 2 | Within 2 pages | Within 10 pages |
| --- | --- | --- |
| Tiers, calls by node | 10, 3 | 24, 13 |
| Tiers, calls by group | 0, 0 | 0, 0 |

A search loop must keep this property: its result is a function of the rows, the index files, the group and the request.

## Merged indexes with different histories

The incremental merged index broke that property. A replica that has loaded a flush has a large index with dead rows and a small
one, and a restarted replica has one index. Their costs and row counts select different methods and probe counts, and
nothing removed a difference below a tenth of the rows. The test had 400,000 rows in 4 shards on 4 nodes, 3% upserts and inserts,
3% deletes, a flush, and a restart of two nodes. It read 6 pages for 100 queries under each of 5 filters.

| Servers | Queries that repeat a row |
| --- | --- |
| Before the incremental index (a98bb54) | 0 of 1,000 |
| Incremental index | 12 of 1,000, all filtered; 0 of 500 after a restart of all nodes |
| With a rebuild after writes stop | 2 of 3,000 |

Sending equal searches to one replica would also work, but every first page would lose the choice of the faster replica. A plan
that ignores the division into indexes would give up the exact scan of a small one. The rebuild costs nothing under a
write load, and its delay grows with the rows, so sporadic writes cause few.

## The effort

[Audits](recall-audits.md) made the result depend on the class's effort too, and so on the time. By the [argument for index changes](../bugs/bug-212-pages-repeat-rows.md), no later page suits both the first page of the
former effort and that of the new one. A first page is an ordinary search. So the pages of unchanged rows are disjoint only if no search of those rows ever changes its effort.

| Option | Result |
| --- | --- |
| A fixed effort for a search that states `offset` | Not built. Many clients omit it on the first page, which would then differ from its own repetition on the second. |
| A class that has been paged keeps its effort | Not built. The first pages alone make a class busy, so the effort falls before any offset arrives. |
| Send the first page's effort with later ones | No field of the protocol returns to the server. |
| **An effort falls only together with a write** | Chosen. A write disturbs pages anyway. |

The leader keeps a proof until a log owner reports more unflushed rows of the collection, which it does every 250 ms. A pending proof counts as settled, so its audits take 2%. The return of an idle class to the default
also awaits a write. A proxy cannot see the writes of others, so one that has lost its leader only raises efforts.

The searches that repeated a row across a conversion fell from 46 to 0 of 3,000. After a merge and a restart, 0 of 2,400 vary.

**Cost.** A collection that gets no write while it is searched keeps effort 8. For the rows of `headline`, that takes [1.75 times](recall-audits.md) the CPU time of effort 5, and an overloaded cluster no longer escapes by audits.
That includes the first stage of the scenario `capacity`, which was not measured again. [Under writes](audit-sampling.md#measurements) the cost is unchanged.

**What remains.**

- **A refutation raises the effort without a write.** The first pages must change to reach the promised recall, and by the same argument some series then repeats a row. The two promises exclude each other, and the recall has priority.
- **The effort falls up to about a second after the write,** so a series that begins in that second can span the change. Closing that needs an effort per log position on the query nodes. The flush and the idle rebuild that follow a write change the hits too.
- **A stop of the whole cluster** resets the efforts if [etcd lacks them](cold-traffic.md). So does the eviction of an idle class when there are 4,096.
- A leader of 0.6.0 lowers efforts at any time.

## A failed attempt to lower the effort without a write

**Problem.** A collection that is loaded once and then only searched keeps effort 8 for good. The goal was to remove that cost while the pages of unchanged rows stay disjoint.

**Built: the effort falls for a class that nobody has paged** ([patch](offset-pages-unpaged-classes.patch); run `make generate` after it). Single runs on a shared 32-core host:

| | The effort falls only with a write | It also falls for an unpaged class |
| --- | --- | --- |
| `headline` without writes, 1.5 million rows, 1,500 searches/s: effort, recall | 8, 0.994 | 5, 0.985 |
| CPU µs per search of the query nodes, and of the proxies | 584, 433 | 467, 364 |
| Of 3,000 searches whose first pages precede all later ones, those that repeat a row | **0** | 32 |

It saves 18% at that size, and brings the bug back: a first page does not show that a second will follow. Waiting for minutes without a later page would pass that test, and fail one with a longer pause. The patch is not applied.

**Why each remedy has a price.** A query that was answered at effort 8 must keep those hits for as long as the rows are unchanged. So the cluster must either remember which queries those were, or answer none at effort 8.

| Option, not built | Price |
| --- | --- |
| Prove the effort before the first search, with rows as queries | The proof says nothing about the clients' queries, and covers no filter. Queries unlike the rows would start below the promised recall, and their refutation would change the pages. |
| Hold the first searches until they have proved the effort | A proof needs at least 69 queries, which a few synchronous clients never have in progress. |
| Keep a bitmap of the hashes of the queries that had effort 8, and lower the effort for all others | The only option that keeps both promises. All proxies must agree on the bitmap, so the class's searches must stop while the leader collects it. A lost proxy or leader leaves it incomplete, a batch must be split by its bits, and the most frequent queries keep effort 8. It needs a new protocol on the search path. |

The cost therefore stays. One write after the proof ends it, and the lower effort now outlasts a restart of all nodes.
