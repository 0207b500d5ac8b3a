# BUG-2851: `verify` has blind spots

**Finder.** A review of the checker, by a model.

**`verify` still passes on 0.6.0,** whose [losses beside a change of the catalog](../log/change-order-model.md) it was meant to show. Seed 1 of the upgrade, and seed 2 with `--features`, passed on the servers of aa75b5b0.
Its clients hold no part of a write across a partition's drop, and take no snapshot of a collection with partitions. No such client was added. CI has `TestEachCallHasOneOrderWithEachCatalogChange` for those losses, of which 11 cases fail on 0.6.0.

| Blind spot | State |
| --- | --- |
| Restores of snapshots that fail under load | They now count like the runs of a script: `events.log` has the numbers, and a tenth of 30 or more must succeed. Three seeds of 30 s had 2, 2 and 8, so in CI only the restores after the faults must succeed. A lower minimum would fail runs whose few restores all met a fault. |
| `--iterator-pause` of 1 s | `--features`, which has no rollout, now uses the default. Three seeds passed in 72 to 77 s. A rollout at the default [comes too near the stage's limit](../measurements/ci-duration.md#the-wait-for-search-iterators), so the other runs keep 1 s. |
| The Python expected failures are not strict | They are, except three that depend on a race, a latency or a peak of memory. |
| Backups that fail under load are ignored | Open. One backup must restore. |
| Keys are checked apart, and nearly half of the calls may fail | Open. |
| No check of recall, import or export, no clock fault, and no balancer that terminates HTTP/2 | Open in `verify`. |
| CI runs no `--downgrade`, `--outage`, large benchmark or broken build | Open. CI is near its time limit. |
| Nothing has run on Amazon S3 | Open. |

The fixes of BUG-733, BUG-766 and BUG-822 were not rerun as first reported for this entry.
