# The cost of an idle cluster

## Problem

`hundreds` allows 1 core for 304 idle processes and 60 MiB for each. The first run measured 2.05 cores and 617 MiB, on a host
with a load of about 200.

A query node woke 88 times a second, although it only sends a report, a read index request, a lease renewal and a gate poll. Each
timer had its own phase, each expiry wakes several threads of the Go runtime, and the etcd client adds three timer expiries a
second of its own.

The memory was garbage and pooled buffers from the load. An idle Go process collects every 2 minutes, and a pool survives one
collection. A query node with 5 MiB of live data held 20 MiB of download buffers.

## Changes

- All periodic timers of a process share one phase (`internal/tick`).
- Leases are renewed by our own loop.
- A log that is not written is polled every 2 s. That leaves 2 s instead of 3 s until its replicas are stale.
- After 2 s with little allocation, a process collects twice and returns its free heap.
- `bench` waits 10 s before it measures the idle period. Before, it measured the end of the load's cleanup.

A query node now wakes 34 times a second. The changes were not measured one by one. docs/scaling.md has the totals.

## What remains

Resident memory counts 25 MiB of the binary, which all processes share, and the replica's mapped files, which the checksum
verification touches. With 21 MiB of files, that leaves a query node 14 MiB of heap and stacks. The leader holds 304 streams and
has about 50 MiB of its own.
