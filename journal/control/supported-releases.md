# Which releases run beside this one

**Problem.** Nodes of fe14de3 and a3fa6a5 kept their faults beside newer nodes: final drops, unconditional deletes, lost idempotency keys (BUG-123).
Each shim for one call left others open, and two old processes could lose data without any new node taking part. The manual needed 30 rows to list the cases.

**Decision.** Only d58eb88 runs beside this release, and the cluster enforces that. The stored data of all three still opens.

## Telling the releases apart

| Where | d58eb88 | a3fa6a5 | fe14de3 |
| --- | --- | --- | --- |
| Feature bits of a registration or report | 7 (`feature.Baseline`) | 5 | None |
| `Peer.GetLeader` | Answers | `UNIMPLEMENTED` | `UNIMPLEMENTED` |
| Cluster name in a call | Yes | Yes | No |

A single call of a3fa6a5 equals one of d58eb88. So the refusal is in the session: without a directive, a node knows no log owner or replica, and a proxy opens no port.

## Options for a node that starts late

| Option | Result |
| --- | --- |
| A value in etcd or the bucket that only old binaries refuse | None was found by reading. All three run the same checks at a start, and d58eb88's are stricter. A higher generation also refuses d58eb88. |
| A leader key without a lease, which an old standby never revokes | Not built: a standby of d58eb88 would never revoke it either. |
| Only close the session | An old standby still wins the next election, and the node reconnects every 50 ms. |
| Send one directive whose cluster record has a gate of generation 2^32-1, and the highest epoch and revision | Chosen. The old node keeps the record in memory. a3fa6a5 exits with status 78. fe14de3 has no lower bound, so it stays, but is unready and ends each term at its start. |

An old coordinator that starts while no leader runs gets no such directive. So a node also calls `Peer.GetLeader` before each session, and before each call to the leader
outside a session. A standby revokes the lease of a leader whose registration lacks the baseline, at the cost of one listing for each leader.

## Wrong guesses

- "Exit whenever an old node is registered." One stray proxy of fe14de3 would then keep every node from restarting. A node now starts if a checked node has `feature.BaselineCheck`
  and no coordinator of d58eb88 is registered, because the old node must then be a late one. A registration without an answer only delays the start: after a full stop it lasts 6 s.
- "A refused node is harmless." Its registration would have stopped garbage collection (missing pins) and drain permits (a proxy without a report). `ListNodes` now omits it.
- Refusing every call without a cluster name also refused fe14de3's `Sync`, so it never got the directive. The test with the real binary timed out; that stream is now exempt.

**Not preventable.** An old leader uses the bucket with its own credentials until it is deposed, and a leader of d58eb88 admits any node.

## What was deleted

| Mechanism | Gain beside less code |
| --- | --- |
| Unconditional appends, with the fallbacks to them, and the short reservations | An owner refuses every append without a token. |
| Partial barriers | The reuse of a dropped name runs one barrier less. |
| The probe before a drop | A drop makes two calls less. |
| The refusal of a whole log for one lagging shard, and the features of a filter | |
| Records repeated for each shard | The metadata limit no longer multiplies by the shards. |

Two planned deletions were wrong. Proxies of d58eb88 begin Node's iterators in float32, so query nodes keep that ranking. And the metadata limit is the only bound
that keeps a proxy's first directive below the 1 GiB of a message, so it stays for the plain sum.

**Tests.** `unsupported_release_test.go` and `stored_data_test.go` in `test/cluster` use the real binaries. On a shared 32-core host, the former target's two runs took 50 s and 54 s,
and the one run that replaces them 56 s. The rollback test first waited for a purged collection's whole prefix, and timed out in 2 of 6 runs: the collection with the highest ID keeps its record.
Each of the three refusals was removed in turn, and its test then failed for both releases. At a load average of 270, the rolling restart failed once in both generations:
a search got EOF while a proxy of d58eb88 stopped. That was not analysed further; the run before and the run after it passed.

## The resulting rules

### Refused releases

| Case | Result |
| --- | --- |
| A node of this release starts while an old one runs | It exits with status 78, and names the old node. While that node is registered and does not answer, it waits. |
| An old node starts later | The leader logs an error, and gives it no work. A proxy opens no public port. A node of a3fa6a5 exits with status 78; one of fe14de3 stays unready until you stop it. It blocks no restart, unless a coordinator of d58eb88 is registered. |
| An old coordinator is elected, because no other one runs | No node of this release follows it or sends it a call, so the cluster works as without a leader. The next coordinator of this release deposes it. |

The cluster cannot stop an old binary from using its own credentials. Until it is deposed, an old coordinator can trim logs, collect garbage, and lead other old
nodes and those of d58eb88. A leader of d58eb88 admits old nodes. So remove the old binaries from your hosts and manifests.

### Beside d58eb88

A node of d58eb88 keeps its own faults until it restarts. The fixes in the changelog hold once every node has restarted, and end with a rollback.

| While this runs d58eb88 | Limit |
| --- | --- |
| A proxy | A Go write from a cached schema can store null in an added field. A Go client that has connected to it cannot omit such a field on a newer proxy. The Java SDK can return null for a write that lacks request memory. |
| The leader | After it has moved a name to a collection with added fields, newer proxies refuse every row-based Go write that omits one. |
| A proxy or the leader | A resent catalog call can undo a later change. |
| A proxy or a query node | Its approximate searches find other rows, so pages by `offset` can repeat or skip one. Searches on its shards get no recall audits. |
| Any node | A new etcd takes over without waiting for the log owners, and a start accepts more copies of the bucket. |
| The leader or a log owner | A keyed resend can apply twice if its chunk or request archive is lost or corrupt at a takeover. |
| A proxy or a log owner | Its writes get no marker. Their keys can be used for other rows, and their resends follow a name that has moved to another schema. Change schemas before or after the restart. |
| A log owner | When it hands a log over, gRPC writes wait until the successor has read the request IDs from the bucket. |
| A proxy, or every replica of a shard | Grouped and hybrid searches are refused, as they are by cb30d00. Start using them after the restart. |
| The leader | The proxies can search with different efforts. |
| A proxy | It ranks Node's search iterators in float32. Their pages have whole groups of equal scores, so a `limit` that ends in such a group drops it. |
| A proxy, after a rollback | A search iterator of Node whose last page ended within a group of equal scores cannot continue there. The SDK logs the error, and ends the iteration **without an exception**. Start Node's iterators again after a rollback. |
| A proxy | It ranks in float32 if pymilvus's `Collection.search_iterator` or Java's `searchIterator` has its own `guarantee_timestamp`. When such an iterator moves between the releases, it can repeat or skip a row whose score differs from the cursor only by rounding. Omit that parameter. |

d58eb88 ignores the objects and fields that this release adds to the bucket.
