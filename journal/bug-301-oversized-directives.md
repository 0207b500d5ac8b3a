# BUG-301: one read or one `create_collection` ended both coordinators

**Finders.** Independent testers (models) of stress, reads and storage.

**Symptom.** A filter with a key of 9 MiB on 128 shards, or a schema of 5 MB with 256 shards, ended both coordinators with
`out of memory`, also after their restart.

**Cause.** A directive repeats a collection's record and filter uses for each shard. Only single values had limits.

**Fix.** A query node reports no filter use above 256 bytes, and the leader keeps at most 8 KiB of uses per collection, because released
nodes still report any size. Record bytes times shards, summed over the collections, are limited to 128 MiB at a creation, restore or
undrop, and to 256 MiB at an alteration that adds bytes. Stored collections are not checked. The repetition itself stays, since released
nodes depend on it.

**Tests.** `TestUseWithALongPathIsNotReported`, `TestFilterUsesOfACollectionHaveABoundedSize` and
`TestRecordBytesTimesShardsAreLimitedOverAllCollections`.

**Cost.** A restarted replica indexes a path of over 256 bytes only at its first read.

**Not covered.** A collection of that size which an earlier release has stored still ends the coordinators (`TestKnownBugStoredCollectionExceedsTheDirectiveLimit`). Splits are never refused,
and have room for 4 times the second limit. A snapshot's copy of the record is not counted.
