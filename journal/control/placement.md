# Replica placement that restarts in two waves

## Problem

A rolling restart takes as many waves as it takes to cover the query nodes with sets that leave every shard half of its
replicas. With one replica per node any placement needs two. With many, the placement decides: once every pair of nodes
shares a shard, two-replica nodes restart one at a time.

## Options

Waves to restart every node, in the model of `internal/placement/property_test.go` (one seed):

| Nodes, shards, replicas | Random nodes, then balanced | Least loaded, ties by ID | The same, sizes from 0.25 to 4.25 GiB | The same, after doubling the nodes |
| --- | --- | --- | --- | --- |
| 12, 6, 2 | 2 | 2 | 2 | 2 |
| 12, 120, 2 | 8 | 2 | 2 | 2 |
| 60, 15, 4 | 2 | 2 | 2 | 2 |
| 60, 240, 4 | 5 | 2 | 2 | 4 |
| 60, 240, 2 | 6 | 2 | 2 | 2 |

Rendezvous hashing was not built. It is random placement for this purpose, and it cannot balance by size.

Two stored restart groups, with each shard split between them, would guarantee two waves. That was not built either: it
needs state that survives an etcd wipe, and with three nodes it doubles the load of one.

## Choice

The least loaded node, with ties broken by ID. The nodes that take one shard have equal loads afterwards, so they are
adjacent in the order and take the next shard together. That gives fixed replica sets without any state. An odd node
count makes a ring and costs a third wave. Moves erode the sets, as the last column shows, which costs waves and never
safety. The price of fixed sets is that a failed node's searches fall on its few partners and not on the whole cluster.

A move is encoded in the order of a shard's node list: entries beyond the replica count are temporary, and are dropped
when those before them serve. The first idea, dropping the most loaded holder, can pick the move's own target while
several moves run, and so never finish. The same rule covers the copy made for a single-replica restart, a lowered
replica count, and a replica adopted after a failover.

The planner scans all nodes for each missing replica. A heap was not worth its code: 16,000 replicas on 1,000 nodes take
35 ms once, and 4 ms in a pass that changes nothing.
