# BUG-2404: a rehearsal passed a query node that lacked the memory

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The rehearsal passed although its own table had a peak above the limit. The conversion then waited for that node without end.

**Cause.** A shortage counted only after 3 s without any running task, so a blocked shard was skipped while other shards filled the duration.

**Fix.** After its sample, the rehearsal plans every task of every shard, and applies the conversion's admission rule to each replica and to the workers. It also fails if a query node's forecast exceeds its limit.
The forecast itself was too low ([BUG-2834](bug-2834-memory-forecast-too-low.md)).

**Test.** `TestRehearsalNamesAQueryNodeWhoseShardItDoesNotSample`.

**Cost.** One more plan of each shard on the leader.
