# Conditional writes on MinIO

The start-up check sends its conditional PUTs one at a time, to a key that exists. I tested two more cases on MinIO
`RELEASE.2025-01-20T14-49-07Z` with one drive.

| Case | Result |
| --- | --- |
| 8 concurrent PUTs with `If-None-Match: *`, 500 keys | Exactly one winner each time |
| 8 concurrent PUTs with the same `If-Match`, 500 keys | Exactly one winner each time |
| `If-Match` on a missing key | Accepted: the object is created |

The last one matters, because the manifest of a split shard is deleted. A leader that was paused before the split could
recreate that manifest with a compaction's swap, and then delete the inputs, which the children still use. I found this
by reading the code and did not reproduce it: the grace period and the leader's poll of the epoch make it very unlikely,
but safety must not rest on timing.

| Option | Verdict |
| --- | --- |
| Refuse such a store at start | Excludes the MinIO release that conda-forge has. |
| HEAD before each swap | Not atomic, and a request more for each swap. |
| Read the epoch before deleting files | Chosen. One GET per pass that deletes something. |

Only a leader deletes manifests. If the epoch is unchanged after the swap, no later leader existed at the swap, so the
swap replaced a real object. A recreated manifest itself is harmless, since no collection record names its shard.
