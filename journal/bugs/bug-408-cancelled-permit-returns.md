# BUG-408: a cancelled permit returned, and a removed proxy delayed a restart

**Finder.** An independent tester (a model) of the upgrade.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node that was unreachable during `drain --cancel` got its permit back. | The leader adopted the permit in each stream's first report. | It remembers a cancellation, also in etcd, until the node has applied it. The call waits for that write, unless etcd is down. | `TestCancelledPermitIsNotAdoptedFromALaterReport` |
| After a change of leader, a decommissioned proxy counted as restarting for 2 minutes. | The new leader waited to deliver its permit. | A permitted, leaving node that is not live has left. | `TestRemovedProxyDelaysNoPermitUnderTheNextLeader` |

**Cost.** The assignment in etcd has a new field, which released leaders ignore.
