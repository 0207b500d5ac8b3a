# BUG-2841: four limits of the operator's commands (partly fixed)

**Finder.** An independent reviewer (a model) of the journal. Each limit was recorded with an earlier fix.

| Limit | State |
| --- | --- |
| A failover hid a cancellation from a waiting `node drain`, which then repeated its request ([BUG-622](bug-622-waiting-command-undoes-cancel.md)). | Fixed. The assignment in etcd has the cancelled processes, and the cancellation waits for its storage. An earlier leader ignores and drops the field. `TestNewLeaderShowsTheCancellationOfADrain`. |
| `upgrade run` passes a build that answers wrongly without an error. | Fixed for counts, keys and values: see [below](#wrong-answers). `TestUpgradeHaltsOnACanaryThatReturnsAWrongKey`. Open for filters, scores and proxies: `TestKnownBugUpgradePassesACanaryThatReturnsAWrongDistance`. |
| `repair --yes` also repaired damage that an earlier preview lacked ([BUG-108](bug-108-unplanned-or-unreported-loss.md)). | Fixed for one account: see [below](#the-preview-of-a-repair). `TestRepairRefusesALossThatThePreviewLacked`. |
| A split after a rollback makes up to four times the shards. | Open. The earlier binary decides it. |

## The preview of a repair

`seguectl` stores each plan that it prints in the account's cache directory, by cluster ID. `--yes` refuses if its plan has a loss that the stored one lacks, and prints and stores the new plan. That costs one more status call.

| Rejected | Why |
| --- | --- |
| The leader keeps the last plan | Another operator's or a monitor's call is equal, and a failover loses it. |
| The plan's digest as an argument | It is a new setting, and protects only those who pass it. |
| Refuse every loss without a stored plan | A container without a writable directory could never repair, and a script that passes only `--yes` has consented to any plan. |

It does not cover a preview from another machine or account. [BUG-3762](bug-3762-repair-applies-a-loss-after-a-failed-audit.md) closed the interval between its check and the leader's audit.

## Wrong answers

The test puts a relay before the canary that changes one key in its responses. With 0.8.0 the run passed, also with `--min-recall=0.99`: audits repeat only
approximate searches, and compare only keys and distances. Since 0.9.0, proxies [compare replicas](../control/replica-comparison.md). These options had been examined before, by reading:

| Option | Obstacle |
| --- | --- |
| `seguectl` repeats exact reads | It cannot address a replica, and knows no filter or query of the clients. |
| Compare the answers of a hedged read | Approximate hits differ between replicas, and so does any answer under writes. |
| Compare the replicas' row counts in their reports | They differ under writes, and are right in most wrong builds. |
| The new proxy repeats a sampled read as a strong, exact one on the old replica, the canary and the old replica again | This could work, since two equal old answers exclude most writes. But it needs reads that are bound to a node, and builds in the routing, which an earlier leader does not send. It adds three scans per sample while a replica is missing, finds no defect of the proxy, and would halt on every release that corrects an answer, unless a new setting overrides it. |

**Regression, never released.** An independent tester (a model) of the fix found that a home directory without permission failed every `repair --yes`, and that a full disk left an empty plan, which refused every loss.
Both now count as no plan. `TestUnreadableDirectoryOfThePlanRefusesNoRepair` and `TestFailedWriteOfAPlanLeavesNoFile` cover them.
