# Stores that differ from S3

Six suspicions came from reading the code. Each fix was tested against a mock, and none against the store that needs it.

| Suspicion | Finding |
| --- | --- |
| A custom endpoint forces path-style addresses. | Confirmed. `--s3-virtual-hosted` selects the other style. The default stays, since a private store rarely has a wildcard DNS name. |
| Static keys take no session token. | Confirmed and added. The credential chain already took one. |
| `Retry-After` is ignored. | Confirmed. The transport now returns a 429 or 503 only after that time, at most 5 s, which covers every retry loop at once. A hedge is still sent at its own delay. |
| Parts can differ in size. | Confirmed: by one byte. Now only the last is smaller. |
| A versioned bucket collects delete markers. | Not changed. Deleting by version would remove the protection for which an operator turns versioning on. The manual names the lifecycle rule. |
| The stored end exceeds a limit of one write per key and second. | Not changed at first; see below. [Copies of small chunks](chunk-copies.md) have since lifted it. |

## Why the stored end first stayed on the write's path

A bucket that has lost a log's last chunk looks like one that never got it. Only a second object, written after the chunk and before the acknowledgement, tells them apart.

| Option | Why not |
| --- | --- |
| Store the end beside the chunk's PUT | After a crash, an end without its chunk is either a loss or an unfinished write. |
| Store it once a second | The loss of the last second's chunks would go unnoticed if their owner crashed too. The fence's safety also relies on the end. |
| Store it in etcd | etcd may be replaced with an empty one. |
| A new key for each end, or a second copy of each chunk | Either lifts the limit, and the copy also saves the round trip. Released nodes would not read them, so both need a generation. |

On such a store a write then took about 1 s.
