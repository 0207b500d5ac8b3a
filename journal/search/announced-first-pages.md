# A first page is announced to the replica that will copy its view

**Problem.** The second replica restored a search iterator's view from its current rows, after every shard had answered the first page. A flush during that page had dropped rows of the view,
so one crash expired the iterator ([BUG-3541](../bugs/bug-3541-failed-copy-lets-one-crash-expire-iterator.md)).

## Options

Only the last was built. The limits of the others are by reading.

| Option | Limit |
| --- | --- |
| Send each shard's copy at that shard's answer | It covers a pause of another shard, and no slow scan. |
| The peer retains its own view when the first page is sent | That view can precede the first page's, which then cannot be restored from it. |
| Await the copy, and repeat the first page after a mismatch | Each first page waits for the peer, and one that is longer than the flush interval never succeeds. |
| Every replica keeps its view for some time after each load | Workloads without iterators pay for it in memory, and any fixed time fails for a slower page. |
| Announce the first page to the peer, which keeps its last view before each load until the copy arrives | It needs a request, and the peer must have read the log up to the page before it loads the flush. |

## Design

- The announcement is a count with `Iteration.is_announcement`, sent beside the first page and never awaited. The node acts on it at admission, since it could queue behind scans.
- The last view before a load has every unflushed write, so it restores each earlier state since the previous load.
- The copy takes the first such view that gives the page's fingerprints, and otherwise the current one. The sequence alone does not select it: an import or a removal changes the rows at an equal sequence.
- The views go with the copy, or after twice the page's timeout, within the bounds of a pin. At the cache's limits they are dropped before any other.
- A proxy announces only if every connected replica has the feature `announced_iterations`.

## Results

A flush fell inside the first pages of 24 iterators, and one replica was then killed. Each number is the expired iterators of one run, on a busy machine.

| Cause of the slow page | Before | After |
| --- | --- | --- |
| A node of the other shard is paused for 1.2 s | 7, 5 | 0, 0, 0, and 0 with Node |
| 1.5 million further rows | 18 | 0, 0 |
| The pause, with a proxy of 0.7.0 | | 3 |
| The pause, with one query node of 0.7.0 | | 10 |

Both mixed clusters expired none without the pause.

**Cost.** Each first page adds one count for each second replica. For 1,000 new iterators on 400 rows in two shards, the proxy and the query nodes used 5.56, 5.61 and 5.76 ms of CPU time per iterator before,
and 5.92, 5.84 and 5.51 ms after. Other reads send nothing more, and a load scans the keys of the node's retained views once.

[BUG-3545](../bugs/bug-3545-lagging-replica-cannot-copy-a-view.md) has what remains.
