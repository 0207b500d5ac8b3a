# A store that enforces its conditions only sometimes

MinIO (RELEASE.2025-01-20) with two server pools evaluates `If-None-Match` in one pool. A pool is added by a restart of the store, and of no node.

## Can a small write be lost?

The release 0.6.0 ran on two pools, with a relay that delayed the owner's chunk and its copy while the owner was paused.

| Delay | Takeovers | Chunk and fence both accepted | Copy and claim both accepted | Both | Lost writes |
| --- | --- | --- | --- | --- | --- |
| After the first byte of the body, for 8 s | 14 | 0 | 0 | 0 | 0 |
| Until the successor's PUT of the same key | 28 | 5 | 2 | 0 | 0 |
| The same | 90 | 15 | 18 | 4 | 0 |

A PUT whose body is held back makes the other one wait, so the planned start-up test of that order would find nothing. Two PUTs must arrive almost together.
The pause exceeded the lease in each trial, so the owner had to check its term before it could acknowledge. A takeover within the lease was not tried.

## Options

| Option | Result |
| --- | --- |
| Probe multipart uploads in the order of a takeover | Built, with 12 trials. Alone it misses a pool that is added later. |
| Read the key before the completion | Built. With it and a repeated race, a fence was still replaced in 2 of 3 runs on a busy host, probably because the pause followed the read. |
| Let the probe expire with each outage of the store | Built. Chunks use single PUTs until it has passed again. At first each broken connection counted as an outage. MinIO closes that of a rejected PUT, so each probe ended its own validity, and no upload used parts. Now only a failed GET or a gateway error counts. |
| Repeat 4 races after any failed request, at most every 30 s | Too late. The timeouts of an earlier pause had started that interval, and through a relay only about a tenth of the races found the fault. |
| Repeat 16 races after an outage, at most every 10 s | Built. The log nodes exited after two more writes, and no fence was replaced, in one run. |
| Keep serving without multipart uploads | Rejected: small chunks race too. |
| An exit status that supervisors do not restart | Rejected: Kubernetes restarts each status. |

## The stored proof

It has the endpoint in its key, so a faulty gateway stops only its own nodes. It is below `trim/`, which existing bucket policies allow.
A lagging listing is not stored, because it loses no data and may end. The first version also stored a single stale GET, so [one flipped bit](../bugs/bug-3184-one-damaged-response-stopped-every-start.md) stopped a cluster.
