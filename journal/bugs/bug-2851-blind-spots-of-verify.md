# BUG-2851: `verify` has blind spots

**Finder.** A review of the checker, by a model.

**Symptom.** `verify` passed on the servers of 0.6.0 (aa75b5b0), whose [losses beside a change of the catalog](../log/change-order-model.md) it was meant to show. Each needs one call, one change and a write in a particular order, which random faults almost never produce.

**Fix.** Seven [clients](../../test/README.md#a-run) arrange such an order after the faults have ended. `verify --features --secure --duration 30s` now fails on 0.6.0 in each of the seeds 9201 to 9204. The upgrade run without `--features` and `--secure` has none of these clients, since it ends on generation 2.

| Family of 0.6.0 | Client | Seeds with a violation | Not detected |
| --- | --- | --- | --- |
| A partly logged write continues under another schema | Write across a partition's drop | 2 of 4; the other two had one log | Deletes, and masked keys |
| A removal applies to rows that lack earlier writes | Snapshot across a partition's drop | 3 of 4 | A lagging replica |
| The expiry clock counts only successful swaps | Raised TTL | 4 of 4 | An undrop, and an outage of the bucket |
| A resend is validated before it is looked up | Resent write after a partition's drop | 4 of 4 | A resend after an added field or an alias move |
| The proxy assumes that the client has an answer | None | | All: it needs an overload at the moment of a resend, or nginx |
| A catalog call that changes nothing is not ordered | Resent drop of an absent partition | 4 of 4 | A TTL's drop after a timeout |
| A read of several steps mixes two moments of the catalog | Search iterator across a lowered TTL | 4 of 4 | Released partitions, exports and backups |
| Access changes have no history | Resent creation of a role, with `--secure` | 4 of 4 | A caller that is checked against a cached record |

The resends have an idempotency key, so they need no lost response. The clients do not run under the random faults, where expired rows may return after an outage of the coordinators.
A first version delayed the log owner by 1 s: writes then exceeded their 6 s timeout, and showed no loss. 400 ms shows it.

**On the current servers,** 15 seeds with `--features` and 2 with `--secure` passed, and no run of a new client had to be repeated. A seed with `--secure --downgrade` failed for [another reason](bug-3880-trimmed-chunks-outlast-a-downgrade.md).

**Cost.** The clients run beside the other scripts of stage 8. With `--features`, those took 9 to 14 s, against 8 to 12 s in three upgrade runs, which have only the role's client.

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
