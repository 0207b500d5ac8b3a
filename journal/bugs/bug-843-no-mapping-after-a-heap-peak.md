# BUG-843: after a heap peak, every manifest load failed

**Finder.** An independent tester (a model) of large log chunks.

**Symptom.** After the inserts of [BUG-842](bug-842-text-column-growth.md), a running query node failed each load with `cannot allocate memory`, although most of its heap was free.

**Cause.** The heap had exhausted `RLIMIT_DATA`, and the runtime never unmaps it. Download buffers and block checksums needed new anonymous mappings.

**Fix.** If such a mapping fails and the heap has enough free memory, they use the heap. The fix of BUG-842 also lowers the peak: no load failed that way in 15 runs of the finder's script.
Those runs stayed below the limit, so only the unit test has exercised the use of the heap.

**Test.** `TestFreeHeapReplacesARefusedMapping`.

**Cost.** One map lookup per returned buffer. After a failed mapping, each downloaded part is up to 4 MiB of garbage.
