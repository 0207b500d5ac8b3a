# BUG-211: a cosine exceeds 1

**Finder:** an independent tester (a model) of reads.

**Symptom.** With the portable kernels, `range_filter: 1.0` omitted the identical row in 357 of 1,000 searches.

**Cause.** The product and the norms round differently, and the quotient was not clamped.

**Fix.** Every exact cosine is clamped to [-1, 1], under all kernels.

**Test:** `TestCosineOfParallelVectorsStaysWithinItsRange`, whose scaled copies show the bug with SIMD too. No attempt failed, and nothing remains. The cost was not measured.
