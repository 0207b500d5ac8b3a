# BUG-663: the write window refused bursts that the previous release admitted

**Finder.** An independent tester (a model) of overload.

**Symptom.** 11 of 24 concurrent inserts of 3 MiB were refused on a store of 20 MiB/s, and 24 of 64 inserts of 8 writers on a store with a latency of 700 ms. a3fa6a5 refused none.

**Cause.** A fix of [BUG-320](bug-320-overloads.md) limited the bytes in progress to what a log commits in 1 s, and refused a write that had waited for 1 s. It took latency for a lack of
bandwidth, so the window fell to 2 MiB, and only fast writes restored it.

**Fix.** The window is removed. The rule of a3fa6a5 is back, except that it neither counts nor sheds writes of up to 256 KiB, up to 8 MiB per collection.

A window that delays and does not refuse [failed too](bug-320-write-window.md).

**Tests.** `TestBoundedWritersAreNotRefused`. `TestWriteIsRefusedOnlyBehindALargeAndOldQueue` and `TestWriteLimitFollowsTheDurationOfWritesAndEndsByItself`, which fa53401 had deleted, are back unchanged.
`TestWritesAreRefusedBehindAStalledLog` replaces `TestWritesAreRefusedBehindAStalledWindow`. That required the refusal of a write that arrives in the first second of a stall, which a proxy
cannot tell from a store's latency. `TestWriteOverloadUsesTheLogAndStallsNoSmallWrite` failed for the
write behind the initial burst, until the [owner's queue](bug-320-write-window.md) changed.

**Cost.** As in a3fa6a5, a small write waits until the log has committed a burst that precedes it: up to 256 MiB per proxy.
