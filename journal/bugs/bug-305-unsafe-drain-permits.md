# BUG-305: a drain permit went to the last replica, or to a node that could not start again

**Finders.** Independent testers (models) of the upgrade and of outside services.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a pause of 4.5 s, a waiting query node exited with the last replica of its shards. | Only replicas that served in the latest report were protected. | A loaded replica without an error blocks its node's permit while no other replica serves. A node that was ready in the last 20 s is protected like a ready one. |
| A node got its permit 2 s into a bucket outage, or while the bucket refused every PUT. | The leader relied on its last GET, which fails only after 5 s. | Each grant directly follows a write to etcd and a PUT that began after the request. So does a delivery after the handover's timeout. |

Counting a stale replica as serving would give its peers a permit. Protecting a failed replica would block the rollback of a bad release.

**Tests.** `TestLastNodeGetsNoPermitWhileItIsStaleForAMoment` and `TestNoPermitIsGrantedWhileTheBucketRefusesWrites`.

**Cost.** One write to etcd, one PUT and one DELETE per wave of permits. While every replica of a shard is stale, their nodes stop only at a second signal.

**Limit.** No probe shows an outage that begins after it.
