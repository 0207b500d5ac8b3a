# The replicas of a shard depart one at a time

## Problem

A permit or the end of a move waits only for the search iterators that began before the wait, or a steady stream of them would never let it end
([retained views](retained-views.md)). That is safe only if each later iterator has a view on a node that stays. Nothing ensured it.

| Bug | Way to lose the last view | Found |
| --- | --- | --- |
| [BUG-3250](../bugs/bug-3250-two-departing-replicas-expire-iterators.md) | Two replicas depart together: a decommission of two nodes, a lower replica count, or two permits | By a tester |
| [BUG-3251](../bugs/bug-3251-split-drops-replica-with-last-view.md) | The children of a split omit a temporary holder | By a tester |
| [BUG-3252](../bugs/bug-3252-unreported-view-delays-no-move.md) | The view began under an earlier routing, or after the node's last report | By reading |
| [BUG-3253](../bugs/bug-3253-proxy-misses-retained-view.md) | The view exists, and the proxy accepts the answer of another | By reading |
| [BUG-3254](../bugs/bug-3254-empty-page-ends-wait-early.md) | An empty page of the first protocol counted as the iterator's end | In a run with four SDKs |

## Options

| Option | Result |
| --- | --- |
| Wait for every view, and list the departing nodes in the routing so that first pages avoid them | Not built. Later pages and renewals would still build views there, which extend the wait. It needs new proxies, and a restarting node's only peer may have a drain request too. |
| Route to a departing replica only as a fallback | Not built. It moves all searches off the node without a trial, and each page of its iterators takes three searches. |
| One replica departs at a time, and each departure starts the others' waits again | Chosen. Each iterator has two views, so at most one is on the node that departs. It needs only the coordinator. |

A wait starts once every proxy has the current set of serving replicas and the node has reported after that.

The children of a split go to every serving holder of the parent. Keeping the parent in the routing instead would stop its flushes for up to 10 minutes.

## Finding the view

The proxy knows only the sum of the shards' fingerprints. After a mismatch it skips rebuilt views, but after a rolling restart all views are rebuilt, and some are wrong.
Trying the combinations takes exponential time and accepts more wrong sums. So the renewal that follows an accepted page states each shard's fingerprints, and a view that has them no longer counts as rebuilt.

## Cost

- A permit or the end of a move waits for one more report of the node: up to a second, and 5 s more while a proxy applies no directive.
- With running iterators, a decommission of *n* holders of one shard can wait *n* times.
- An iterator of the first protocol counts as running for a minute after its end.
- A departing node loads the children of a shard that splits meanwhile.
- A page from a rebuilt view sends one more read, without a scan.

## What remains

BUG-404 stays open for crashes, memory shortages, long pauses and iterators of over 10 minutes. By reading, two narrow cases also remain:

- With eight replicas, or a temporary one, two holders that have reported no view get their permits together. The shard's only iterator can have begun on those two within the last second.
- The copy of a first page is not awaited. If it fails, and the iterator began during a wait, its only view can be on the departing node until the next page.
