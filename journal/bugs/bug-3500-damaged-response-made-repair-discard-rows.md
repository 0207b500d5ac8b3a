# BUG-3500: one damaged response made `repair` discard rows that the log had

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** A merged segment was lost, and the log had all of its rows. One inverted bit in a response to the leader made `repair --yes` end with 0 of 2,000 rows and exit with 0.

**Cause.** The leader took one response with a wrong checksum for a corrupt chunk, and replayed only the chunks after it. An earlier fix had added a second read to the catalog's records alone.

**Fix.** `catalog.ConfirmCorruption` is that rule for every read after which something is discarded: an object is corrupt only if two consecutive responses are equal.
By reading, the same mistake was in the reads of a chunk's index, its copy, its salvage, a request archive, a data file in an audit, an optional record in a backup, and the replay's task on a worker.

**Tests.** `TestDamagedResponseForEachChunkCostsARepairNoRow`, `TestDamagedResponseToAWorkerCostsARepairNoRow` and `TestDamagedResponseIsNotTakenForACorruptFile`.

**Cost.** A corrupt object is read twice.

**Second fix.** An independent tester (a model) of the fix damaged 5% of a worker's responses, and again got 0 rows: any two failed replays had counted as equal. They are now compared by the checksums in their errors.
