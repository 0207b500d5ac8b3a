# One log at 25,000 768-d rows/s

## Problem

A Milvus client creates one shard by default, and the children of a split keep its log. 25,000 rows of 768 dimensions are 74 MiB/s. With one
PUT in flight and 90 MiB/s per connection, loads of 1.2 million rows reached 20,910 and 21,233 rows/s (8 shared cores).

## Options

| Option | Outcome |
| --- | --- |
| Several chunks in flight | Not built: the log could have gaps, and a successor would have to fence each |
| Part objects and a small commit chunk | Not built: a format change, and more objects to trim |
| A new log for a split's children | Not built: positions of different logs have no order |
| A multipart upload with `If-None-Match` on its last request | Built. No format change, and no change to readers |

`go test ./internal/objstore -run NONE -bench Create`, with S3's latency and 90 MiB/s per connection:

| Object | One PUT | In parts |
| --- | --- | --- |
| 16 MiB | 77 MB/s | 79 MB/s |
| 64 MiB, three runs | 77 to 88 MB/s | 139 to 171 MB/s |

Two more round trips cancel the gain below 16 MiB, so that is the threshold, and the largest chunk grew from 32 to 64 MiB.

## Wrong guesses

- That the connection was the only limit. With parts alone the load reached 22,426 and 21,537 rows/s. The benchmark had only 32 MiB in flight
  on 8 cores, which kept chunks at 16 MiB. It now has 96 MiB.
- That separate machines would then be faster. They reached about 12,000 rows/s. Each replica assigned and encoded new rows on one thread (25 µs
  to assign a row to 2,500 lists), lagged, and caused backpressure 28 times. Large appends now use up to half of the cores.
- A flush of several hundred MiB no longer fitted the owner's 128 MiB of memory, and read its chunks from the bucket. The limit is now 512 MiB.

## Result: missed

Three runs on one 8-core machine gave 19,168, 19,221 and 21,453 rows/s, which is no better than before, on other hardware. The log is now idle
for a quarter of the time. The limit has moved to the shard's flush: one task at a time, which gathers and encodes one segment after another, and
shares the 8 cores with the replica, the store and the client. Next would be several flushes of one shard in flight, committed in order. It
was not built. The parallel append and the larger tail were not measured by themselves.

## Pipelined flushes

Up to 4 flushes of a shard now run at a time and commit in order, and a flush on the log's owner shares its records instead of copying them
through a connection to itself. Loads of 800,000 rows, with every process on 7 cores of a busy host:

| Build | Rows/s | Log owner's CPU seconds |
| --- | --- | --- |
| Serial flushes | 16,662; 19,474 | 53; 42 |
| Pipelined | 24,854 | 49 |
| Pipelined, shared records | 19,531; 19,825; 18,063 | 37; 38; 42 |

The noise exceeds the differences, so these runs show no gain, and 25,000 is still missed here. The cluster used 4.6 to 6 of the 7 cores, the
replica most of all. On an idle 8-core machine, five loads with both changes reached 18,400, 19,700, 21,400, 24,400 and 27,900 rows/s; the
first two ran on untouched memory. Before, that kind of machine reached 19,200 to 21,500.

Sending ranges of an object with `sendfile` in the emulator failed: its S3 library wraps the file in a private reader.
