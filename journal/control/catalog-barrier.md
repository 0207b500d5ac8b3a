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
