# BUG-2837 and BUG-2838: the manual had dropped promises and caveats

**Finder.** A comparison of the manuals of a3fa6a5 and 0.6.0, by a model.

**Symptom.** 18 promises were weaker, 22 were no longer stated, and two caveats were gone without a fix.

**Cause.** Mostly a rewrite (9ac6013e) that shortened the manual. Some sentences were narrowed after a test had failed.

**Fix.** Each dropped promise was looked up in the code and the tests. The manual again has the one on filters, and those on handovers, permits, temporary copies, dropped collections, restores, the drop of a snapshot in use, import encodings, strong exports, repaired tombstones, mass deletes, tokens and the status page.
The two caveats are BUG-2811 in the README and a row of limits.md.

**Not restored.**

| Promise | Why |
| --- | --- |
| Equal writes whose responses have arrived all apply | BUG-980 |
| Pages repeat no row; all replicas return the same hits | BUG-212 |
| Reads continue in every bucket outage | BUG-655 and BUG-840 |
| A planned restart breaks no call | BUG-766 |
| a3fa6a5 and fe14de3 run beside later releases | They can delete files that later releases need. |
| A refusal after 0.5 s of overload | It failed searches in stalls that end by themselves. |
| The first automatic key, the heap of generation 2, the return of a flush, a compaction under a new leader, the cost of a query iterator, conversions between strings and numbers, and atomicity within a log | No test was found that checks the earlier sentence as it stood. |
