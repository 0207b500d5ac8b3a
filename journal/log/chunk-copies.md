# Copies of small chunks instead of a second PUT in sequence

**Problem.** To [reveal the loss of a log's last chunks](../bugs/bug-116-lost-last-chunks.md), each write waited for its chunk and then for the stored end. That doubled a single client's latency, doubled the effect of a
[saturated store](write-tail-latency.md), and took 1 s on a store that allows one write per key and second.

## Options

| Option | Verdict |
| --- | --- |
| The stored end beside the chunk | After a crash, an end without its chunk is either a loss or an unfinished write. |
| A marker beside chunk n that proves only the chunks below n | The loss of the last chunk would be silent, which is the original bug. |
| A new key for each end | It lifts the limit per key, and still takes two round trips. |
| A ring of keys that are overwritten | It needs no DELETE, but a fenced owner could replace a newer entry, and deleted rows would stay in it. |
| A copy of the chunk, written beside it | Chosen. The two cases need not be told apart: creating the chunk from its copy is right for both. |

Creating a chunk from its copy sends the same bytes with the same condition as its owner's PUT. The protocol has always tolerated that PUT at any later time, so the copy adds no new kind of event.

**Wrong guess.** An [earlier entry](store-differences.md) said that a copy needs a new generation. A released node ignores the copies, and still finds a stored end that is at most 2 s old, or exact after a stop or a handover.

## The rules

1. A chunk is acknowledged once the stored end is above it, or each chunk from the stored end up to it has a copy. So a reader can stop at the first absent copy.
2. Only 512 chunks are acknowledged that way, which bounds a reader that follows a live owner.
3. A chunk above 512 KiB has no copy, since a bulk load would need twice the bandwidth. The stored end is also the hedge of a copy that fails, or is 100 ms later than its chunk.
4. Nothing is restored below the stored end. A fenced owner can leave a copy at the key of its successor's fence.
5. A successor [claims the copy's key](../bugs/bug-1140-chunk-lost-before-its-stored-end.md#second-fix-claims) before it writes its fence.
6. Readers restore too. One that only counted the copy would wait for the takeover, after each crash between the two PUTs.

A first version stopped at a chunk that existed, taking it for the sign of a live owner. Another reader may just have restored it, with more lost chunks above. Its probe of the copy also added a round trip to each read
index from the bucket, and one to a takeover; two tests on simulated time showed that. The probe now runs beside the others, and a successor reads the end's counter while it looks for the end, which saves three round trips.

## Repair

An independent tester (a model) found that a repair gave up chunks below the stored end although their copies were intact. It now uses a copy whose owner fits the neighboring chunks. If a fence follows, the lost object may have been another owner's fence,
so that remedy counts as a loss: the replicas reload, and the plan says why. For the same reason it needs an operator.

## The model

`chunk_copy_model_test.go` follows three rows through late PUTs, a reader, a successor and one loss of any set of chunks. Its states lose and duplicate no row, and each of seven rules is needed.
It found [BUG-1140](../bugs/bug-1140-chunk-lost-before-its-stored-end.md), which the stored end had too.

## Results

With one write per key and second, one client's upserts had a median of 13 ms, against about 1 s. [The entry on the write p99](write-tail-latency.md#the-fix) has the cluster's figures.

**Cost.** The log's bytes are sent and stored twice: 9 MiB/s more in `headline`, 3% of its store. Each chunk needs a second DELETE, and each trim a second listing. The number of PUTs is about the same.

## Tests that changed

Six tests of the stored end and five of repairs now lack the copies, and keep their assertions. Two tests of latency expect one PUT less, and one of trimming counts the DELETEs of the copies.
