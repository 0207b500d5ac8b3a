# The control plane at 1,000 nodes, and its failover

## Whole directives

Every directive held all manifests of its node, or all routes. `BenchmarkControlPlane` computes both sizes for the same stream:

| Query nodes | Whole | Only what changed |
| --- | --- | --- |
| 250 | 5.4 MiB/s | 1.2 MiB/s |
| 1,000 | 13.0 MiB/s | 4.7 MiB/s |

The gain grows with the replicas per node, so it is largest for many small collections. The delta exists only between the two ends
of a stream (`internal/node/delta.go`), and a new stream starts with a whole message, so no state has to be resynchronized. A changed
manifest is still sent whole, which is what remains above. Per-segment deltas were not built: 4.7 MiB/s is not a limit.

## The leader and a log owner fail together

By the timeouts, writes resumed after about 5 s: up to 2.5 s for the lease, 1.5 s of waiting for the dead owner's report, and 1.3 s
for the takeover. That was computed, not measured.

| Option | Outcome |
| --- | --- |
| A shorter lease | etcd's minimum is 1.5 election timeouts, 2 s by default |
| The standby probes the leader | Rejected: a partition between the two would make them depose each other in turn |
| A heartbeat key | Rejected: 5 writes a second, each with an fsync and a revision |
| The standby reads the lease's remaining time | Chosen: etcd stays the arbiter, and nothing is written |

The new leader also stops waiting when no node has connected for 0.4 s, and tells the successor not to ask the dead owner for a
release. An upsert and a delete are now acknowledged 3.32 s after both processes are killed, and 3.26 s after both are paused.

The epoch is written to every manifest before the first decision, so failover takes 5.0 s at 1,250 full shards. Assigning logs
before the catalog is loaded would remove that dependence; it was not built.

## Logs during an etcd outage

A log used to move when its owner's stream broke, also without etcd. The successor then fences the owner and cannot acknowledge a
write until etcd returns. If the owner was only cut off from the coordinator, that stops a working log; if it is dead, nothing is
gained. No log moves now, and the test that expected the move expects it within 1.2 s of etcd's return.

## Replica lag

Refusing writes when any replica lags would let one paused process stop a log. The rule is that every serving replica of a shard
lags, because only then do reads fail. The signal goes through the coordinator, which knows the replicas; the owner knows only its
streams. The cost is that a lagging shard refuses the writes of all collections on its log.
