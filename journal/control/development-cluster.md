# The development cluster

## Bandwidth that really interferes

The conversion throttle can only be tested on a store where bulk transfers delay log PUTs.

- versitygw's own limiter is set at start, and has separate ingress and egress budgets. It was not used.
- An HTTP proxy in front of the store would copy every byte twice more. It was not built.
- **Chosen:** a middleware and a wrapped listener inside the store's process, with one first-in, first-out link. A transfer queues one quantum
  (1/256 s of bandwidth, at most 1 MiB) at a time, so at 300 MiB/s a small request waits 3.3 ms for each concurrent large transfer.
  Charging every socket read separately would send a small PUT through the queue several times, so small amounts are charged once per request.

`BenchmarkStore` (one stream of 64 MiB objects, client and server in one process, a busy host): PUT 377 MB/s on ext4 with fsync and 836 MB/s on tmpfs;
range GET 1,130 to 2,100 MB/s. On tmpfs, client and server together used about 1 core-second per GiB, 83% of it in system calls. The ETag is the upload's CRC, not an MD5.

## Partitions without root

Packet filters and network namespaces need privileges, so a relay stalls TCP streams instead: a node advertises the relay's port, and dials through its HTTP CONNECT proxy.
Stalled bytes arrive after the heal, like retransmissions, which also produces late PUTs from a fenced owner. A one-way partition is by who opened the
connection, since a one-way loss of packets stalls TCP in both directions anyway.

A relay on every connection would distort benchmarks, and a flag that must be given at `up` would make `node partition` fail on an ordinary cluster.
So relaying is per node: the first partition restarts that node behind the relay, and `up --relay` starts all of them there.

## An upgrade that can be interrupted

Sending SIGTERM to all old nodes is enough for one uninterrupted run. But a second SIGTERM stops a node without a permit, so a repeated run could take down
both replicas of a shard. The driver therefore requests permits through the operator API, and signals only a node that holds one. Each step is computed from
`cluster.json` and the cluster's status, and needs no record of earlier steps.

## What the benchmark can check

A count of all rows is not exact under 17,500 inserts and deletes per second: the writes in flight leave a margin of thousands of rows. So 10% of the loaded rows
are upserted but never deleted. Their count is one constant in every view, and any missing or doubled segment changes it.

A key has one write in flight, and is not written again after a failure or a retry. That orders each key's history without a linearizability search, so every row
of every answer can be checked as it arrives. Concurrent writes of one key are outside the benchmark's checks.
