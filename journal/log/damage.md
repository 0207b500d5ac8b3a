# Missing and outdated records

## Problem

An absent record was read as an empty one, and an outdated one as current. Each of these took one fault and a failover:

| Fault | Result in the first release |
| --- | --- |
| A collection's record or manifest is deleted | Garbage collection deleted every data file. |
| A manifest is rolled back | Its flush sequence skipped to the trim point, the rows vanished without an error, and their files were deleted. |
| The directory is deleted | The next creation took ID 1, and replaced that collection's record. |
| An index file is deleted | No replica could load the shard again. |

## Safety: the audit

An outdated manifest and a failed commit leave the same objects, so no single record can justify a deletion. The rule is
that a deletion needs a complete copy or two objects that agree. The audit shows that the manifests, their files and the
untrimmed log are a complete copy. Dropping a snapshot and purging a collection each leave a positive mark, instead of an absence.

The price is that a crash during a creation looks like an outdated directory. Such a snapshot or collection now stays until
an operator decides. The first release deleted both by itself.

The first design trusted listings. `verify`, with listings that lag by 10 s, then lost a snapshot in 2 of 4 seeds, with no damaged
object at all: a new leader's listing lacked the manifest of a split parent, which held the snapshot. Shard IDs are dense, so the audit
now reads every ID up to the highest plus two. The same four seeds pass.

## Recovery: where a lost record comes from

| Option | Result |
| --- | --- |
| Rebuild a manifest from the data files | Not built. A file does not say whether it is live, retired or the output of a failed task, so deleted rows would return. Nothing can rebuild a record: version 1 files have no schema. |
| Ask the replicas and proxies | Not built. They lack snapshots and retired files, and have nothing after a full restart. |
| A copy in etcd | Not built. etcd may be replaced with an empty one, and limits a value to about 1 MiB. |
| A second copy in the bucket | Chosen. It costs one PUT for each swap, off the commit path. It also shows rollbacks that the audit cannot, such as that of an alias. |

A shadow has the bytes of its record under a prefix that the first release never lists, so no format changes, and that
release runs unchanged beside it (`TestShadowsThatAPreviousReleaseOutdatesAreReplaced`). It must exist before the gate is committed too,
because a cluster can stay in generation 1 for years. A manifest's shadow is written
asynchronously, off the commit path. Catalog calls [wait for theirs](../bugs/bug-217-repair-restores-old-alias.md).

Three mistakes were found on the way:

- Versions were first ordered by revision. A coordinator of the first release does not update shadows, and can continue from a
  lower revision, so the epoch comes first.
- With that order, a leader that stored its epoch in an outdated manifest made it outrank the true one. An operator who restored the
  true one would have seen it reported as a rollback, and `repair` would have replaced it. A shadow now follows a claim only after
  a passed audit, and a blocked collection accepts any version that is not older than its shadow.
- The same happened to the cluster record: a new epoch hid its rollback, and could reopen a committed gate. An election now compares it
  with its shadow first. Without a leader nobody could run `repair`, so this restoration is automatic.

A restored record takes the time as its revision. Replicas ignore revisions below the one that they hold, and a lost one is unknown.

Other records are restored only on request, because a rollback may be an operator's intent. Immutable files are restored from caches at
once, because that cannot be wrong and the cached copy may not last.

## Known false report

A coordinator of the first release can create a manifest below the trim point, and advances it one step later. If it stops in between,
its successor reports that shard. The collection is empty below the trim point, so the repair loses nothing.
