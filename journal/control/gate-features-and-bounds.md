# Features, the lower bound and the armed gate

## Problem

The gate compared only the versions of four stored formats, and only upwards. Reading the code and running the first
release showed four gaps:

- A query node ignored request fields that it did not know, and gave an unknown field type a column of 8 bytes.
- A binary without the oldest codecs could join a cluster that still had such files, or get them from a restore.
- An idle cluster was committed 117 ms after `finalize`, without any write in a new format.
- `finalize` accepted a shard 25 s after its second replica had died.

The options below were compared by reasoning and by tests. None was benchmarked.

## Where a proxy learns a node's features

| Option | Result |
| --- | --- |
| The registration, through the routing | Unsafe: a rollback restarts an older binary at the same address before the routing changes. |
| A field of the request that the node checks | Not sufficient: the first release ignores it. Kept as a second check, and so that a node knows the sender's semantics. |
| The connection's handshake | Chosen. It ends with the process. A call costs one comparison of bit sets, at selection and again at its start. |

Unknown fields of unary calls are found by reflection. That allocates, so reads name their nested messages instead, and a
test built from the descriptor fails if one is missing. Streams are exempt: a node must follow a newer leader's directives.
The cost of strictness is that a later hint, although it changes no result, also needs a feature.

## Lower bound

`converted_generation` already stated that no older file remains, so it became the bound. A restore lowers it and then
lists the nodes, as `finalize` proposes and then lists. Three races needed a rule, and each has a test that fails without it:

| Race | Rule |
| --- | --- |
| Conversion ends while the files are copied, also for a restore that began before `finalize` | The value is not raised while any restore runs. |
| The swap that raises the value is in flight | The restore swaps even if the value is unchanged, and the retried swap checks its conditions again. |
| That swap is an earlier leader's | It requires its own epoch. |

Lowering the value stops running nodes that cannot read the snapshot. So the restore first checks the nodes that the leader
knows, and stores nothing if that refuses it. Counting running restores by generation would let restores of new snapshots
overlap the end of a conversion; one swap between two restores suffices, so it was not built.

## Who commits an armed gate

Removing the leader's commit was not enough. Every task committed before it started, and after a rolling restart each
empty shard gets a flush task, because a new log owner knows nothing of earlier chunks.

| Option | Result |
| --- | --- |
| The worker commits before its first output | A worker of the first release refuses a task of a generation that is not committed, so such a cluster would stall. |
| Tasks write the previous generation while the gate is armed, and the leader commits when an old file exists | Chosen. The last old records are flushed in the old format and then converted, if a cluster has no other file. |

`converted` under an armed gate is computed and never stored, because a rollback can still add old files.

## Lost replicas

Placement forgets a dead node after 15 s, and `finalize` compared the serving replicas with that assignment. Remembering the
highest count would forget the loss at each change of leader, which every upgrade has. `finalize` now requires the configured
count. A standalone process is exempt, since it keeps the default of 2 and can hold only one.

## Testing against the release

`segue-gen1` shares this tree's code, so a change of the index encoding affects both sides of every other test. With one
constant of the rotation changed, `make test-cross-version` fails in its first mixed stage. Unchanged, its lowest recall in any
stage was 0.990.

## Why `finalize` cannot miss an old node

`finalize` stores `proposed`, then lists the nodes in etcd, then stores `armed`. A node registers in etcd and then
reads the gate. So either the coordinator sees an old node, or the old node sees the proposal and cancels it. An old
node that was paused or cut off reads the gate when it returns, and exits if the gate is committed.
