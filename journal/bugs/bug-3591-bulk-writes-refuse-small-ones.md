# BUG-3591: bulk writes made a proxy refuse small ones

**Finder.** An independent tester (a model) of the fix for starved large writes. No release has the bug.

**Symptom.** While batches of 12 MiB filled `--max-write-bytes`, single rows of another collection were refused.

**Cause.** A write is admitted while the earlier ones are below the limit, so batches keep the total above it. Before, the last batch was refused, which left room.

**Fix.** A write of up to 256 KiB is also admitted if all such writes, with it, take at most a thirty-second of the limit.

**Test.** `TestLargeWritesLeaveHeadroomForSmallOnes`.

**Cost.** Two atomic additions per small write, and 3% more memory for writes.

**Result.** In one run each of the tester's script, 140 of 192 small writes were refused before, and none of 180 after.
