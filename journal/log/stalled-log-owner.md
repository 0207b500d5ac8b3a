# A log owner that alone has lost the bucket

## The problem

An owner retries its PUT for as long as the bucket fails, and keeps its term, so that reads continue during an outage of the bucket.
If only that node had lost its route or its credentials, the coordinator still saw an active log and never moved it. With status 403
for one of two stream nodes, every write of its log was refused, while `seguectl status` showed a serving cluster.

## Options

| Option | Verdict |
| --- | --- |
| The owner ends its term | It cannot tell its own fault from an outage of the bucket, in which reads need its lease. |
| The owner reports the log as inactive | Drains, the status and a new leader's adoption of owners read that field too. |
| The owner reports a stall, and the coordinator decides | Chosen. The coordinator knows whether the bucket works for others. |

A stall counts like a log that is not activated, so the log moves after 30 s, and not while the leader cannot read the bucket. The
threshold grows by 1 s per MiB of the chunk, so that a slow store does not move a log during a large PUT. In the same run, writes now
resume after 37 s.

Balancing would return the log after 3 s, to a node that cannot write its fence. The node therefore gets no log for balance for 10
minutes. While its fault lasts, each later attempt costs another 30 s of that log's writes.
