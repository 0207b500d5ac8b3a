# The end of a log, and its damage

## Problem

Three reproductions on commit fe14de3, each with default settings:

- After the deletion of `trim/0` on an idle log, the next owner fenced at sequence 2 and acknowledged writes below every shard's
  flush sequence. No read returned them.
- With listings that lag by 10 s and no live owner, a restarted replica took a listing for the end, and a strong read omitted
  acknowledged rows.
- After the loss of one unflushed chunk, reads failed for good, writes were still accepted, and nothing could resume the log.

The stored formats are frozen, so no new field can record the end a second time.

## Decisions

**A fence is checked against three witnesses, after it is written:** a listing above it, then the trim point and one live manifest. A
manifest that is read before the fence is not enough, because a paused candidate's fence can land in a range that was trimmed since. The
manifest must be live: that of a purged collection or a split parent no longer holds the trim point. The assignment's first shard is
read beside the directory, which saves two round trips; only if it is not live does the owner search the collections.

Time from an assignment to the next acknowledged write, on simulated time, with store latency p50 15 ms and p99 120 ms, 100 takeovers each:

| previous owner | before: median, maximum | after |
| --- | --- | --- |
| releases | 97 ms, 296 ms | 139 ms, 508 ms |
| killed | 1.24 s, 1.50 s | 1.34 s, 1.70 s |

Skipping the listing after a release would recover most of the first row. It was not taken: a release says nothing about a lost fence
after it. Appends and read indexes from the owner make no new request.

**A candidate that finds a fence right after its own stops.** Restarting there is safe too, but a candidate that was paused would then
fence its healthy successor.

**Two absent keys end a log.** With one, a lost chunk at a reader's known end hid every later chunk. A listing in every read index
would cover longer gaps, but every follower would then list the log at each handover; it is kept for readers without a read index of
the last 4 s, whose known end may have been trimmed.

**Readers find damage, and the owner confirms it.** A scan of all unflushed chunks at each takeover reads up to 1 GiB. Every unflushed
chunk is read anyway before it is trimmed, by a flush or by the owner's load of the last 256 indexes, so those report what they meet.

**The nonce rule blames the earlier chunk.** The writer of a data chunk also wrote its predecessor, so a mismatch shows that something has
taken the predecessor's key, such as a candidate's fence in a gap. A reader therefore also reads the index after its window. Looking back
instead would deliver the wrong chunk first, and would misjudge a harmless fence just below the trim point.

**The owner repairs, by filling the gap.** Raising the trim point past the gap would discard the intact chunks before it, and a flush that
skips a chunk needs a field that older workers ignore. A fence in the gap is valid for every released reader, and is also right if the lost
chunk was a fence. Only the owner has the chunks in memory, and the nonce that its next chunk will carry.

**Replicas reload.** A replica that had applied the lost chunk would keep its deletes in its bitmaps and lose its rows at the next flush,
so an upserted key would vanish there and keep its old row elsewhere. The repair keeps the log refusing for 4 s, in which every serving
replica asks for a read index. One that cannot reach the owner [learns of it from the leader](../bugs/bug-218-gap-taken-for-end.md).

## Other uses of listings

| use | an omitted chunk | a deleted chunk that is shown |
| --- | --- | --- |
| trimming | deleted by the next full scan, within 30 s | deleted again |
| backfill | read from the bucket by each reader | its GET fails, and the backfill ends there |
| `check` | found by GET | found missing by GET |

Trimming first trusted the listed size, and could delete a fence. [BUG-117](../bugs/bug-117-lost-fence.md) has the fix.

## What failed

- A mutex around audits and repairs hung the tests: simulated time does not advance while a goroutine waits for one. It is a semaphore,
  which also lets a cancelled repair leave.
- Of 13 deliberate removals of a rule, that of the trim point's read after the fence passed every test, because the new listing covered the
  old test's case. `TestOwnerReadsTheTrimPointAfterItsListing` now fails without it.
