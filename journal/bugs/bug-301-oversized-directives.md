# BUG-301: one read or one `create_collection` ended both coordinators

**Finders.** Independent testers (models) of stress, reads and storage.

**Symptom.** A filter with a key of 9 MiB on 128 shards, or a schema of 5 MB with 256 shards, ended both coordinators with
`out of memory`, also after their restart.

**Cause.** A directive repeats a collection's record and filter uses for each shard. Only single values had limits.

**Fix.** A query node reports no filter use above 256 bytes, and the leader keeps at most 8 KiB of uses per collection, because released
nodes still report any size. Record bytes times shards, summed over the collections, are limited to 128 MiB at a creation, restore or
undrop, and to 256 MiB at an alteration that adds bytes. Stored collections are not checked.

**Tests.** `TestUseWithALongPathIsNotReported`, `TestFilterUsesOfACollectionHaveABoundedSize` and
`TestRecordBytesTimesShardsAreLimitedOverAllCollections`.

**Cost.** A restarted replica indexes a path of over 256 bytes only at its first read.

**Not covered.** Splits are never refused, and have room for 4 times the second limit. Snapshots have [their own limit](bug-724-snapshots-exhaust-leader-memory.md).

## A collection that an earlier release has stored

It had passed no limit, and still ended the coordinators.

**Fix.** A directive has each record once, and the other shards refer to it. A node announces that it decodes such references. For any other node, the leader measures the directive first,
and ends the stream with `RESOURCE_EXHAUSTED` instead of serializing more than the 1 GiB that the node accepts. The limits stay, for those nodes and for a rollback.

**Tests.** `TestDirectiveHasALargeStoredRecordOnce`, `TestNodeOfAnEarlierReleaseGetsNoDirectiveAboveItsLimit` and `TestEachVersionOfACollectionRecordIsSentOnce`.
On real processes, fe14de3 stored a schema of 5 MB with 256 shards. The new leader then peaked at 186 MiB, and each new query node at 192 MiB.

**Cost.** A query node of an earlier release with such a directive serves nothing new until it is restarted with this release. Below 1 GiB, it costs the leader as much memory as before.
