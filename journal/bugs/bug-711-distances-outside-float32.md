# BUG-711: distances outside the float32 range

**Finder:** an independent tester (a model) of histories.

**Symptom.** With elements near 10^-22, the L2 recall was 0.03, and 0.19 on a3fa6a5. In package tests it was 0 with elements near 10^-30 or 10^22, also for `exact` and the inner product.

**Cause.** The squares underflow or overflow in float32, in the residual of a hit and in the estimates of the index.

**Fix.** The residual is relative to its distance. An approximate search whose last hit has such a distance is repeated as an exact one.

**Test:** `TestRecallHoldsIfDistancesLeaveTheFloat32Range`.

**Cost.** Those searches read every matching vector.

**Remaining.** The scores are still 0 or infinite there, and a search iterator takes such rows for ties. A range search without a hit is not repeated.
