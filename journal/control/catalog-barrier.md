# Changes of names

## Problem

A proxy knew names only from the coordinator's routing, and a catalog call waited at most 5 s for the proxies. With one
proxy partitioned during `alter_alias`, that proxy afterwards acknowledged an insert into the old collection, and answered a
strong read from it. Renames had the same gap. Only a drop asked the log owners, and they checked IDs, not names.

## Options

| Option | Result |
| --- | --- |
| Wait for every proxy | A paused proxy blocks the call for ever, or the wait ends and proves nothing. |
| A lease on the routing | Reads and writes would stop with the coordinator. |
| The owners check names, after a barrier | Chosen. Each write and each strong read already passes an owner. |

An exhaustive model of two terms and one change (155 states) fails if any of these is removed: the check under the
admission mutex, the wait for admitted appends, the probe after it, the wait for the predecessor's lease, the read of the
directory after the fence, and the barrier of a repeated call.

## A revision is not enough

The model only has a read index carry the directory's revision, and a proxy with a lower one wait for routing. But the
revision also rises with each election, creation and snapshot. If the coordinator dies between such a swap and its
directive, every read would fail until the next leader. So the proxy sends the revision that it has, and an owner with a
newer one returns the names. Routes are indexed by ID, so the proxy applies new names to old routes. Reading the directory from the
bucket instead would fail during a bucket outage.

Directories are ordered by epoch and then revision. With the revision alone, a proxy would ignore the names of a leader that
continues from a restored directory.

A creation has no barrier, so that it works while a log has no owner. A proxy reads the directory for an unknown name, which
replaced a fixed wait of 100 ms.

## Cost

- A read that is not strong reads the boot-time clock once more: 0.39 to 0.42 µs in three runs on a busy host.
- Each proxy requests one read index per second.
- A strong read now always gets its read indexes at the proxy. Before, the query nodes got those of key lookups and of
  collections with one shard per log. Checking the name in parallel with the read would add a request instead of moving one.

The coordinator updates the proxies before the barrier. In the other order, every write in that interval would be refused once,
and one that spans logs could be accepted by only some of them.

## The resulting rules

### Late and repeated calls

A gRPC call that its client has abandoned is never applied after a later call on the same collection, alias or snapshot name. The proxy gets a token from the leader,
confirms with a PING that the client still waits, and sends the call with that token. A later call on the name, or a new leader, invalidates it.

The proxy repeats an attempt that a failover has interrupted. A repeated drop never removes a collection that has got the name since. If another call may have
undone the attempt, the result is `DEADLINE_EXCEEDED` with `outcome unknown`: read the state, and decide again.

An SDK or `seguectl` resends a call if its connection breaks. That resend never undoes a later change, also through another proxy or after a change of leader:
the leader stores each gRPC call in `call-history` before its effect, and keeps it until the response has reached the client, for at most 10 minutes.

| A call that equals a stored one | Result |
| --- | --- |
| Its effect is present, or nothing else has changed its name since | It is answered as usual. |
| Another change has followed, or its name now has another collection | It changes nothing, and reports an unknown outcome. Read the state, and repeat the call if you still need it. |

pymilvus and Java do not mark their resends. So after a client has lost a response, or has canceled a call or exited during it, an equal new call can get that error, once on each connection.
A timeout has no such effect: the proxy ends a write or a catalog call 100 ms plus 2% before its client's timeout, but at most 10% before it, so that the client acknowledges the response.
A balancer that terminates HTTP/2 confirms the delivery in place of its client. Behind one, pymilvus, Java and Go need an `idempotency-key`; Node and `seguectl` do not.

An abandoned release can follow a load that succeeded without the leader. A REST call is refused if its client has closed the connection, or if it has stalled for 400 ms and
another call on its name or a new leader has come since; on a spare connection it is redirected.

### Cached schemas

The SDKs cache a schema by name, and some of their requests do not say which one they used. After a name or alias has passed to a collection with another schema,
these requests get status 109:

| Request | What happens next |
| --- | --- |
| A gRPC delete or query with the filter `KEY in [...]`, where `KEY` was only the earlier primary key. `delete` and `get` by `ids` send it. | Restart the client. If you mean that filter, put it in parentheses. |
| A row-based write of the Go client that omits an added field that is nullable, dynamic or has a default, if the client connected before the change or has `DisableConn` | The client reloads the schema and repeats the write by itself. That succeeds if its rows have the field. To omit the field on purpose, create a new client or use a column-based write. |

An alias change that adds no further field keeps a Go client's omissions valid. After a rename, a restore or a creation, each field that any
earlier collection of the name lacked counts as added again. A Go client that connected to d58eb88 counts as connected before every change.

A Go write with a value for a removed field gets status 1100 until its client restarts, unless such a reload keeps that value as a dynamic key.

The leader remembers the key and field names of the last 1 MiB of purges, renames and alias changes, which is several thousand. Go's `UseDatabase`
connects again, so do not call it while that client writes. Restart the clients after you restore the whole bucket from a backup.
