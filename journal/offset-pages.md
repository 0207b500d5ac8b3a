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
