# What proves a success of the store

## Problem

Two faults were reproduced with a relay in front of the emulator. A multipart completion with status 200 and only
whitespace acknowledged a chunk that did not exist. A store that ignores `x-amz-checksum-crc32c` kept a compaction output
with one inverted bit, and the inputs were deleted although both replicas had seen the wrong checksum.

The SDK's source explains the first: it reports success for any status 2xx whose body is not an `Error` element. So every
call had the same gap.

| Call | What a false 200 caused | Proof that is now required |
| --- | --- | --- |
| GET | An HTML page was a corrupt record | `ETag`, `Content-Length`, and no partial `Content-Range` |
| GET of a range | A short response was the object's end | The same, and a range that is full or ends with the object |
| PUT, part | | `ETag`, and the same CRC-32C unless the payload was signed |
| Multipart start, completion | A lost write | `UploadId`, `ETag` |
| LIST | An empty or short listing | `IsTruncated`, and ascending keys with the prefix |
| DELETE | An object that remained | Status 204 |

## Damaged uploads

A chunk or a record is visible as soon as it is stored, so the store must refuse it. Finding the damage afterwards is too late.
Rates are for one core of a busy AMD EPYC host: `BenchmarkComputeDigests`, and `openssl speed` for MD5.

| Option | Cost | Verdict |
| --- | --- | --- |
| Read each upload back | Doubles the bytes, and adds a round trip to each write | Too late for chunks and records |
| `Content-MD5` always | 0.54 GB/s | The slowest digest |
| Signed SHA-256 always | 1.0 to 1.3 GB/s, on both sides | Built first. About 0.5 µs for each copy of a 128-d row, wasted on a store that verifies the CRC |
| Refuse a store that ignores the CRC | None | Its users could not even upgrade |
| SHA-256 unless the start-up test has seen a wrong CRC refused | 18.6 GB/s on such a store | Chosen |

An unsigned upload counts only if the response repeats its CRC. Otherwise it is retried, and the process signs from then on.
A replica's verdict on a compaction output is a second defence that costs nothing, since it downloads the file anyway.

## The start-up test

Sequential PUTs pass on a store that evaluates a condition and writes later. Six now race for each condition. One round per
start is enough, because every node repeats it. Only two successes count as a failure of the store: a racer with another
error may have won, so the test is then repeated. 300 concurrent tests take 1.7 s on the emulator at S3's latency
(`BenchmarkCheck`).

The probe's deletion ran on the context that a refusal had cancelled. A separate context for the deletion is not enough,
because an abandoned PUT can arrive after it. So a cancelled probe gets 2 s to finish. A comment claimed that garbage
collection removed leftover probes, and nothing did; coordinators now do.
