# A replica departs only when its views are on one that stays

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

## First attempt: one replica departs at a time

| Option | Result |
| --- | --- |
| Wait for every view, and list the departing nodes in the routing so that first pages avoid them | Not built. Later pages and renewals would still build views there, which extend the wait. It needs new proxies, and a restarting node's only peer may have a drain request too. |
| Route to a departing replica only as a fallback | Not built. It moves all searches off the node without a trial, and each page of its iterators takes three searches. |
| One replica departs at a time, and each departure starts the others' waits again | Chosen at first. Each iterator has two views, so at most one is on the node that departs. It needs only the coordinator. |

A wait started once every proxy had the current set of serving replicas and the node had reported after that.

The children of a split go to every serving holder of the parent. Keeping the parent in the routing instead would stop its flushes for up to 10 minutes.

## Finding the view

The proxy knows only the sum of the shards' fingerprints. After a mismatch it skips rebuilt views, but after a rolling restart all views are rebuilt, and some are wrong.
Trying the combinations takes exponential time and accepts more wrong sums. So the renewal that follows an accepted page states each shard's fingerprints, and a view that has them no longer counts as rebuilt.

## The check after the last first page

**Wrong guess.** "Each iterator has two views" was false. The copy is sent after the first page, and a flush in between drops its rows: a tester's restart expired 9 of 24 iterators
([BUG-3540](../bugs/bug-3540-failed-copy-lets-restart-expire-iterator.md)). The two races that we had listed as narrow had the same cause, an assumption in place of a report: a copy that fails for another reason,
and two holders of eight that get their permits together before either has reported a view.

The invariant is now: a replica ends by plan only after a report, from after its last first page, in which each view is also on a replica that stays, or is over 10 minutes old. A stream of iterators cannot extend
that wait, because first pages no longer reach the replica. The options differ in what stops them.

| Option | Result |
| --- | --- |
| Return a first page only once its copy is confirmed | Not built. A paused peer delays every iterator, and a first page that is longer than the flush interval never gets a copy. |
| The routing or the node refuses first pages from the drain request on | Not built. If all holders have a request, the leader must choose one before the capacity rules do, and those can block it for good while its peer could go. |
| Check after the grant, and revoke it for a last view | Not built. If each copy fails, each grant is revoked. |
| Check after the grant, and wait as a fallback | Chosen. A granted node is a fallback already. A dropped replica now takes the same step. No message changes. |
| Only that check, without the earlier wait | Not built. In each second wave the node would serve nothing for as long as the oldest iterator runs. |

The earlier wait therefore stays, but protects nothing. Its wait for the proxies and for a report, and the rule of one permit per shard with views, are deleted. The check needed five more changes:

- A first page that was in progress at the change of the route can be retained after the report. Its proxy repeats it under another ID.
- A copy that lacked rows did not count as rebuilt, so the proxy would have accepted its mismatch without asking the fallback. A copy now carries the fingerprints.
- A page at a fallback was hedged after milliseconds of silence, and the rebuilt view's answer then expired the iterator. It now waits a second, and then gets `UNAVAILABLE`.
- The end of an iterator also goes to the fallbacks. Otherwise its view there would seem to be the last one for a minute.
- The wait does not count towards the restart timeout of 2 minutes. A split during it revokes the permit, so that the node loads the children.

## Runs on real processes

Twelve clients ran iterators on four query nodes, under upserts, five flush requests per second and splits. Each row is one run on a busy host.

| Operations | Iterators | Expired |
| --- | --- | --- |
| Restarts and a decommission of two nodes, with pauses of 0.7 s | 547 | 0 |
| The same before the check | 653 | 0, so only the tester's script shows the bug |
| Restarts between the binaries of both generations, and decommissions | 549 | 0 |
| Three rollbacks to 0.7.0 and back | 249 | 0 |
| Two crashes of one node, and one of all | 137 | 12, all within a second of the crash of all |

An earlier history check had 11 untraced expiries, in runs with 35 crashes of all nodes. Its logs were not at hand, so the last row only suggests BUG-404.
The decommissions took 45 to 137 s, and 99 s before the check. By reading, an iterator's end reaches only two of three serving holders, so the third waits a minute, and each split starts that wait again.

`verify` keeps its `--iterator-pause` of 1 s. With the default, and a trial in which its iterators repeat a failed page, seed 12 took 141 s instead of 109 s. A fault during a first page still leaves a view that no client ends.

## Cost

- The delivery of a permit waits for one report, which the new blocker triggers at once. The grant no longer waits for one. The end of a move waits up to a second, as before.
- A replica with a last view gets no ordinary search during its wait, and each page of that iterator takes three searches. With over 64 running iterators, it waits until at most 64 have had a page within the last minute.
- The two waits can add up to 20 minutes, if an iterator of over 10 minutes is followed by one without a copy.
- With running iterators, a decommission of *n* holders of one shard can wait *n* times.
- An iterator of the first protocol counts as running for a minute after its end.
- A departing node loads the children of a shard that splits meanwhile.
- A page from a rebuilt view sends one more read, without a scan, and a last page one for each fallback. Other searches gain two comparisons.

## What remains

BUG-404 stays open for crashes, memory shortages, long pauses and iterators of over 10 minutes. After a failed copy one crash suffices ([BUG-3541](../bugs/bug-3541-failed-copy-lets-one-crash-expire-iterator.md)).
A proxy that applies no directive for 5 s is not awaited, so its first pages can still reach a departing replica.
By reading, a move can accept a report that was in transit while the last proxy applied the routing, since a move changes no directive that the report could acknowledge.
