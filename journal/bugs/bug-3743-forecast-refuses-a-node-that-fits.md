# BUG-3743: a rehearsal refused a query node that fits

**Finder.** A review (by a model) of the fix of [BUG-2834](bug-2834-memory-forecast-too-low.md), which caused it.

**Symptom.** With 1.5 million rows and seven filtered fields, a rehearsal refused query nodes of 450 MiB for a forecast of 451. With `--skip-rehearsal`, they converted with a peak of 241 MiB.

**Cause.** The forecast required 96 bytes for each row of a load. All but 5 are for indexes, which a node builds only as far as its budget admits them.

**Fix.** For a refusal, those bytes count like the rebuild of a merged index: up to the budget's limit for indexes. A forecast that was within the limit is unchanged, and one that now passes equals the limit.
A lower bound of garbage than 20% near the limit was considered. It would gain only 7% of the heap, and a leader could not assume it of an earlier release.

**Result.** One sweep of descending limits each, with a conversion at the lowest that passed. The peak is the sampled anonymous memory.

| Rows | Lowest limit that passed, MiB | Real peak | What refused the next lower limit |
| --- | --- | --- | --- |
| The same | 340 | 200 | The conversion's own admission, which would have waited too |
| 1 million keys of 150 bytes | 220 | 126 | The same |
| 100,000 vectors of 1,024 dimensions | 220 | 155 | The forecast, 209 for 200, of which 96 are the allowance for the runtime |

**Test.** `TestIndexesThatANodeWouldOmitCauseNoRefusal`.

**Cost.** Such a node can search without some indexes during the conversion. The forecast remains a bound, so it also refuses a node whose garbage happens to stay below 20%.
