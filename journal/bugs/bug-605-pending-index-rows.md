# BUG-605: `pending_index_rows` was 0 before the replicas served the index

**Finder.** The developers' own tests.

**Symptom.** The count fell to 0 while a replica still served the manifest without the index.

**Cause.** It was computed from the manifests alone.

**Fix.** It includes a shard's last unindexed rows while a serving replica reports that revision or an earlier one.

**Test.** `TestRowsAwaitTheirIndexUntilTheReplicasServeIt`.

**Limit.** A new leader knows only the revisions of its own term.
