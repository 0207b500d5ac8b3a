# BUG-2808: two concurrent calls with one key and different rows both applied

**Finder.** A review (by a model) of the documented limits.

**Symptom.** Each call looked for the key's marker before the other had logged it. If they shared a row, the later one replaced it.

**Cause.** The lookup and the append are two steps.

**Fix.** Partly fixed. A call that conflicts looks for the key again after its new token, so of two inserts or upserts that share a row, one is refused. The first version read only the latest marker, which is the conflicting attempt's own; it now also reads the oldest.

**Second fix.** An independent tester (a model) showed that 164 of 6,000 pairs with a shared row still both succeeded. The conflicting call's marker arrives during the PUT of the other's chunk, and both were indexed at that chunk's sequence.
When the PUT ended, its marker became the latest again. A proxy that had read the latest marker before that, and the oldest after it, saw its own twice. The owner now indexes such a displaced marker again, at the next chunk's sequence.

`TestChunkDoesNotReverseTheOrderOfItsMarkerAndALaterOne` fails without it. In two alternating runs of the tester's script on a loaded machine, 258 and 380 of 1,500 pairs both succeeded before, and none after.
It costs one map lookup for each notice that arrives during a PUT, and changes no message.

**Remains.** A proxy reads only the oldest and the latest marker, so it can miss the logged one among three or more. Another independent tester (a model) saw several successes in 109 of 1,200 groups of four calls, and in 3 of 1,200 pairs.
Also calls that share no row, which both succeed and are both stored. A partial upsert whose competitor is logged between its lookup and its token.

| Rejected, without an implementation | Why |
| --- | --- |
| The marker's check inside the append | Two small writes usually go to different logs, so no owner sees both. A batch also has no header that could mark a key's marker as exclusive. |
| A claim of the key in one log | It adds two sequential calls to each keyed write. A claim also needs a withdrawal, since an SDK builds a refused call again under its key, and a lost withdrawal would refuse that valid call. |

The other limits of resends are unchanged: the window of 5 minutes, the loss of both archives, a lossy repair and an early purge.

**Test.** `TestConcurrentCallsWithOneKeyDoNotBothWriteARow`.

**Cost.** Lookups after each conflict of a keyed write.
