# Garbage collection

**Problem.** A file may be deleted only when nothing can reference it again, with a grace period of zero. After a split,
several manifests share files, and a snapshot can live in the manifest of a shard that no longer exists.

**Options.** A listing for every pass needs no state, but costs hundreds of requests for a large collection and cannot
tell which readers still use a file. Retired-file lists alone miss the outputs of failed tasks. The collector uses both:
retired files with the readers' pins every second, and a listing rarely. It plans a whole collection at once.

**Races found while designing it.** No measurement was involved.

- The first pass of a term must list the collection. Only a listing finds a split parent's manifest, whose snapshot may
  hold a file that a child has retired.
- A task can start with codebook A after the pass has copied the running tasks, and B can replace A before the pass reads
  the record. So a codebook must be unused in two consecutive passes.
- A dropped snapshot retires its files, and a compaction can retire the same key again during the pass. The pass removes
  only entries up to the revision that it read.
- Trimming from the leader's mirror is unsafe: a deposed leader does not see a new collection, and no swap fences it,
  since it writes no manifest. It reads the directory from the bucket after it has observed the log's end.
- A reader may start at the trim point when a fresh manifest is below it, but not if that manifest is sealed: the children
  have flushed on.

**`converted`.** A listing does not show formats, and requiring no unreferenced file would never succeed under load. One
listing after the last old reference is gone marks the unreferenced files of that moment, and `converted` waits for those.

## Grace periods across leaders

Each leader restarted every grace period, so conversion could not finish while terms were shorter than the period. About 1 to 2% of
the `verify` seeds had such a schedule of faults. A second cause was a restarted reader, which pins every revision until it reports,
and thereby restarted the period of each retired file.

| Option | Why not |
| --- | --- |
| No grace period for what a new leader finds | It removes the slack just when pins are least reliable, and ignores a long `--gc-grace-period`. |
| A time in each record | Orphans have no record, and the other three kinds of garbage need one field each in a stored format. |
| All start times in etcd | A write per second for ever, and etcd keeps each revision until it is compacted. |

The leader stores in etcd only the periods that began within one grace period of its first pass. Under a stable leader that value
becomes empty and is not written again. A wipe of etcd or a wrong clock changes only the delay, on which no safety rests.

That alone passed a simulation without writes, and seed 599516516 still took 110 s to convert, 105 s of them after its last conversion
task. Each new leader made its own list of suspects from all unreferenced files, and under writes some of those have just begun their
period. The suspects are now stored too, until the cluster is converted, and a successor suspects only what its listing shares with them.

In the simulation, with writes, 6 s terms and a 60 s period, conversion ends within 90 s, and no file is deleted before 60 s. Without the stored
times the test times out.
