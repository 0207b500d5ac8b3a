# BUG-2841: four limits of the operator's commands (partly fixed)

**Finder.** An independent reviewer (a model) of the journal. Each limit was recorded with an earlier fix.

| Limit | State |
| --- | --- |
| A failover hid a cancellation from a waiting `node drain`, which then repeated its request ([BUG-622](bug-622-waiting-command-undoes-cancel.md)). | Fixed. The assignment in etcd has the cancelled processes, and the cancellation waits for its storage. An earlier leader ignores and drops the field. `TestNewLeaderShowsTheCancellationOfADrain`. |
| `upgrade run` passes a build that answers wrongly without an error. | Open, and not built. `seguectl` cannot address a replica, and two replicas differ under writes, so the proxies would have to repeat exact reads on both at one log position. That is a new kind of read. The manual states the limit. |
| `repair --yes` also repairs damage that an earlier preview lacked ([BUG-108](bug-108-unplanned-or-unreported-loss.md)). | Open, and not built. The leader cannot know which preview the operator has read: another operator's or a monitor's is an equal call. The command would have to carry the plan's digest, which is a new argument. |
| A split after a rollback makes up to four times the shards. | Open. The earlier binary decides it. |
