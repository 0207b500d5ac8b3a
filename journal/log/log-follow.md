# Following a log: a lossy stream, and gaps filled by the reader

## Problem

A query node with many replicas may have one stream for each log. Replicas start at different sequences, and one that
is slow must delay neither the others nor the owner.

## Options

Only the last was built, so there are no comparative numbers.

- A cursor for each replica on the owner, with flow control inside the stream. It needs credits, and a second path for
  chunks that have left the owner's memory.
- One cursor for the node, at its slowest replica. A loading replica then delays the serving ones.
- One stream at the log's end that may skip. Each batch names its first sequence, and a replica that sees a gap reads
  it with the code that flushes use.

## Choice

The last. Catch-up, a slow consumer, a takeover and an unreachable owner are all a gap, so they share one path. A read
index that is ahead of the stream also reveals a gap: at once if the bucket answered it, otherwise after 100 ms. That
covers a stream that stalls without an error.

The cost is that without an owner, two replicas on one node each read the chunk's index, and that a new replica reopens
the node's stream.

An idle node sent one read index request a second for each followed log, and no bucket request. An idle owner probes
the bucket twice a second and reads etcd every 2 s for each log. `TestIdleFollowersSendOneRequestEveryTwoSecondsAndStayFresh` (the interval was [doubled later](../measurements/idle-cost.md))
checks the node's and the probes' rates.
