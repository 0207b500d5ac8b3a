# BUG-2303: a slow peer with few reads counted as fast

**Finder.** An independent tester (a model) of restarts under load.

**Symptom.** A permit came at once beside a replica with 0.15 cores, and 900 to 1,300 searches failed.

**Cause.** The leader ignored replicas below 50 reads per second, and the proxies send few to a slow one. Scans were not measured.

**Fix.** Each replica reports a mean from ten reads or scans in 30 s. A starved node with very short reads can still look fast; the trial before each permit detects it. [The prediction](../control/permit-prediction.md) has the measurements.

**Test.** `TestPredictionUsesTheCostAndTheCoresOfThePeer` and `TestMeanCostNeedsFewReadsAndOutlastsGoodSeconds`.

**Cost.** Under load, the second wave waits about 0.2 s for the first wave's means.
