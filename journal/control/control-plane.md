# One stream per node carries the control plane

## Problem

Query nodes need manifests, proxies need routing, and the coordinator needs readers' pins, dead-row counts and
search latencies. The first design put all of that in etcd and had query nodes read manifests from the bucket.

## Options

These were compared by counting messages; only the chosen one was built.

| Option | Cost |
| --- | --- |
| Everything in etcd | Pins and latencies change several times a second on each node: about 1,000 fsynced etcd writes a second at 300 nodes. If each node watches the others, the events grow with the square of the node count. |
| Nodes poll manifests in the bucket | One GET per replica per interval, and a reader must pin a revision before it knows that the revision exists. |
| One stream to the leader, with whole-state messages | One message per node per second. Nothing to replay after a reconnect. |

## Choice

The stream. The coordinator sends each manifest itself, so it can pin the revision before the reader sees it. A
broken stream also reports a killed node within a millisecond, where an etcd lease needs seconds. etcd keeps what
must be linearizable without a coordinator: registrations (for the gate), the election, the assignment and the
logs' ownership keys.

A leader does not step down when it loses etcd, only when it sees a successor or a later epoch. Stepping down
would stop flushes for the whole of an etcd outage and gain no safety, since the epoch in the bucket fences it.

The leader writes its epoch into every record when it takes over, not at first use. That costs one swap per shard,
in parallel, and lets every planner treat the in-memory copy as authoritative.
