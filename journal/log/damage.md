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

## The resulting rules

### Remedies

These need no operator:

| Damage | Remedy |
| --- | --- |
| Any file that a query node has cached | That node uploads it again. |
| An index or a codebook file | The affected segments are scanned exactly until they are indexed again. |
| A trim point; the counter of automatic IDs | Rewritten from the flush sequences; from the clock. |
| The cluster record is older than its shadow at an election | The new leader continues from the shadow. An armed gate becomes committed. |
| The directory lacks a collection that has all its records | It appears in `seguectl collection list-dropped`, and is kept until `undrop` or `purge`. The next leader purges a creation that was never acknowledged and has no new row. |

These need `repair --yes`:

| Damage | Remedy | Loses |
| --- | --- | --- |
| The directory, a collection record or a manifest | Restored from the leader's memory or from its shadow | No row |
| The cluster record | Restored from the leader's memory. An armed gate becomes committed. | No row; with an armed gate, the rollback to the old binaries |
| A segment file | Written again if the untrimmed log gives an identical file. Otherwise the segment is removed, also from snapshots. | The rows of a removed segment |
| A tombstone file | Computed from the untrimmed log and the segments, so that no key has two rows | Its deletes that the log no longer has: those rows can reappear |
| A snapshot that a manifest has and the directory lacks, as after a crash during its creation | Listed if its shards cover every key, and otherwise released. It is kept unlisted if later splits leave their ranges ambiguous. | The partial snapshot |
| The directory, without a copy | Created empty | Names and aliases, and each collection that has also lost its record or a manifest |
| A manifest, without a recent copy | The shard continues at the trim point; a snapshot that the manifest lacks is dropped | The trimmed writes and deletes that it lacks |
| A collection record, without a copy | None. Restore it, or drop and purge the collection. | |

If a collection is newer than an empty or outdated directory and lacks its record or a manifest, the leader copies its objects to `quarantine/KEY-CHECKSUM` and then purges it.
The copies lack the unflushed writes, and no command restores a collection from them. Until they are stored, no collection can be created; repeat a `repair` that times out.

If the directory has allocated the ID of such a collection, its data files may also be those of an interrupted restore, or late uploads after a purge. They are copied to `quarantine/expiring/KEY-CHECKSUM` in the background,
and that copy is deleted after `--drop-retention`. Move it elsewhere to keep it.

A remedy that loses writes, here or in the log, first gives each affected collection a new random attribute `catalog.loss_mark`. While a log remembers an earlier write's
idempotency key, its resend then writes nothing and reports an unknown outcome. Replay lost writes with new keys. A chunk without an intact index affects every collection of its log.

### Shadows

The leader copies the directory, each collection record and each manifest to `shadows/KEY` after each change, and the
cluster record when it sees a change. A shadow shows that a record was rolled back, and is the source of its repair. A change of a name or a setting is
acknowledged only after its shadow is stored. No chunk or file is deleted that the shadow of a manifest still needs.

The leader's memory is a third copy. Before it hands over the leadership, it reads every shadow and replaces the lost ones. A leader that stops without a handover spends up to 5 s on that.

If a leader has started on an outdated record and shadow, put the last version back. The leader accepts it unless it has changed that record since. Otherwise `repair`
reports that the two have diverged, and how to keep either. It copies each record that it replaces to `quarantine/`.

If the cluster record is lost while no coordinator leads, restore its last version, or copy `shadows/cluster` to `cluster`.
Copy it only if `seguectl inspect` shows the same epoch in it as in `directory`: fe14de3 updated no shadow.

## The ranges of split parents

A leader died during the creation of a snapshot, and the shards then split repeatedly. Their ranges could no longer be derived from the IDs, so `repair` had no remedy and the files stayed.
A split now stores the parent's range in its sealed manifest. For a split by an earlier release, the remedy names the snapshot to drop.
`verify` had dropped only the listed snapshots before it looked for old files, so any such interruption failed it. It now also drops those of an earlier term, as an operator would.
