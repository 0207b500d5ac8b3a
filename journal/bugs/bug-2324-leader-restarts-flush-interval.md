# BUG-2324: each change of the leader started the flush interval again

**Finder.** An independent tester (a model) of 0.6.0, in the upgrade of 250 million rows.

**Symptom.** With an interval of 20 s and a new leader every 14 s, no segment existed after 60 s. In an upgrade, the unflushed log was longest just when the query nodes replayed it.

**Cause.** The leader measured a shard's age from its own first report. The same held for the advance of an idle shard, and for the children of a split.

**Fix.** A flush or an advance stores its start time in the manifest. A leader that finds records in a shard that it has not yet seen without any measures their age from that time, or from the collection's creation.
Treating every such shard as due would need no field, but would flush all shards at each change of the leader.

A new log owner also counted only the last chunks of earlier owners towards `--flush-bytes`: [BUG-3421](bug-3421-new-owner-undercounts-unflushed-bytes.md).

**Test.** `TestFlushIntervalContinuesAcrossTerms`.

**Cost.** Releases up to 0.7.0 do not set the time, so the first leader after one of them flushes each shard with records once, over 12 s. A clock that was ahead delays a flush by at most its error.
