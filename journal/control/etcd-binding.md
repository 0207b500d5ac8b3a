# Binding a bucket to one etcd

## Problem

etcd stored the cluster's ID, which refuses a second bucket. The reverse mistake passed: a second, empty etcd with the
same bucket looks exactly like a replaced etcd. Both sides then elect a leader, the leaders take the epoch and the logs
from each other, and a finalization on one side does not list the other side's old nodes. Replacing a lost etcd must
need no operator step, so "one etcd for life" is not an option.

## Options

Only the last was built; the others fell to a counterexample.

| Option | Why not |
| --- | --- |
| Store etcd's endpoints in the bucket | The likeliest mistake is a copied configuration, where `etcd:2379` names two different servers. |
| Dial the old etcd or the old nodes | Two clusters often cannot reach each other. The bucket is the only thing that they are known to share. |
| A heartbeat object in the bucket | A PUT per second for ever. The newcomer must still wait to see it change, since no wall clock is trusted. |
| A claim that running nodes reject | No write in steady state, because nodes already poll the cluster record for the gate. |

## Design

The cluster record holds a random ID that is also in etcd. A running node that sees the ID in its own etcd change has
proof of a replacement, and swaps the record at once. A starting node has no such proof, so it stores a claim and takes
over after 4 s unless the claim is rejected. Coordinators poll every second instead of every 5 s to keep that wait short.

Details that a first draft got wrong or left open:

- The rejection must not need etcd. Otherwise a stray node takes the bucket during an etcd outage.
- A rejected claimant must still wait. If it merely reached the new etcd before the running nodes, they adopt it.
- A claim needs a nonce. A later node of the same etcd renews the rejected claim, and the first would see it as standing.
- The process's last bound ID must be read before the bucket, and the bucket before etcd. In another order, a concurrent
  rebind in the same process looks like a takeover and the node exits.
- The cluster ID goes into etcd last, or a refused node leaves its etcd unusable with the right bucket.
- A refused node exits with its own status. In a restart loop it would win as soon as the real cluster stops.

## Cost

A restart of every node on an empty etcd takes 4 s longer, `segue-dev down` and `up` included. Each coordinator reads
one more small object per second. A cluster that was silent for 4 s could lose its bucket, until a claim also
[waited for the log owners](../bugs/bug-219-stale-reads-on-replaced-etcd.md#a-new-etcd-waits-for-the-log-owners).
