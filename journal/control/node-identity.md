# How a node proves its identity

## Problem

Each of these was reproduced on a local cluster.

- A stream node on a copy of the bucket passed every check, because a copy has the same cluster ID and etcd ID. 259 of 600
  acknowledged rows were lost.
- A node of another cluster at a dead node's address answered reads, writes and drops.
- Two processes with one ID took the logs from each other for as long as both ran.
- Two processes with one cache directory truncated each other's mapped files, and died of SIGBUS.

## The bucket

Only the last option was built; the others fell to a counterexample.

| Option | Why not |
| --- | --- |
| Store the endpoint and the bucket's name in etcd | Nodes may use different endpoints of one store, and one name can resolve to two stores. |
| A counter in both etcd and the bucket, raised at each start | A copy that was taken after the last start passes. Its node then raises the counter, and the live bucket looks old. |
| A heartbeat object of the leader | A replication target has it too, and it costs a PUT per second. |
| A claim in the cluster record, as for [etcd](etcd-binding.md) | It waits for a poll of 1 s at each restart, and 300 nodes contend for one record. |
| Ask the leader | A coordinator on the copy can be elected before anyone has checked it. |
| The starting node writes a probe, and any registered node reads it | Chosen. It takes a PUT, up to three parallel GETs and a DELETE. |

etcd's order of registration breaks the tie in a cold start: a node asks nodes that have passed their checks, or else the
earliest one, which asks nobody. An unreachable witness proves nothing, so the node waits until one answers or their leases
expire. A registration whose address a later process has taken is skipped, or a restarted cluster would wait for itself.
The first node has no witness, and compares the bucket's name with the one in etcd.

## Calls

The cluster ID alone is not enough: a staging cluster that was started on a copy of the bucket has the same one. Its etcd
differs. But the etcd ID changes when etcd loses its data, and the nodes notice that at different times, while searches must
continue. So a call carries the last four etcd IDs of its process, and needs one in common with the callee.

## The node ID

| Option | Why not |
| --- | --- |
| An exclusive key in etcd | A killed node would wait 6 s for its own lease. |
| Watch whether the predecessor's lease is renewed | An election in etcd renews every lease, also that of a dead process. |
| Ask the predecessor's address for its incarnation | Chosen. A closed port costs nothing, and a silent one [waits for its registration](../bugs/bug-320-permit-and-duplicate.md). |

A predecessor that is paused until its registration expires looks dead. When it resumes, the coordinator aborts one stream for the other, and both processes repeat
the check; the later registration exits. The status is 1, so that a supervisor starts a replacement as soon as its
predecessor has gone.

## The cache directory

`flock` on the directory ends with the process, and needs no free space, unlike a lock file.

## Cost

A killed data node was restarted 15 times per run at S3's latency, on a busy host. The median time until it was ready:

| Build | Median of each run |
| --- | --- |
| Without these checks and with the sequential test of the store | 301, 347 and 264 ms |
| The test of the store, and then the proof of the bucket | 509 ms |
| Both at once (chosen) | 359 and 323 ms |
