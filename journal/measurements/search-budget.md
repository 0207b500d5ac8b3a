# The budget of a search in 0.6.0, and the comparison with Qdrant

## No twofold regression

`capacity` took 345 to 454 CPU µs per search, and the first release had 171 to 178 beside Qdrant. But those are different workloads: the first release took 234 to 380 in `capacity`, at a recall of 0.96.

With a million SIFT rows, and both releases at the same time on the same cores, fe14de3 took 219 µs and 0.5.0 took 253:

| µs per search, one profile each | fe14de3 | 0.5.0 |
| --- | --- | --- |
| Proxy | 89 | 71 |
| Query node | 118 | 166 |
| Of that, the scan kernel | 30 | 62 |
| Lists beyond the probes that the proxy has sent | 0 | 12 |
| Recall@10 | 0.978 | 0.990 |

So the fixed costs have fallen, and the lowest effort scans for twice as long, for a recall that the promise of 0.95 does not need. Audits cannot select a lower effort. In seconds 5 to 10 of its traffic, the node
took 246 µs; the first proof and its audits are the probable cause. The target of 150 µs is **missed**.

## Qdrant, through the first release

conda-forge has no Qdrant, so it did not run. Qdrant 1.21.0 was measured beside fe14de3, with one shard of a million SIFT rows and 256 closed-loop clients. Here, fe14de3 and 780ba0c4 ran that load at the same time, on the same
6 cores of an AMD Zen 5 host with a load average of 300 to 400. The last column multiplies the two ratios, and assumes that the host's load slows both releases alike.

| Case | Qdrant's best and fe14de3 then, median µs | fe14de3 now, µs | 780ba0c4, µs | Searches per core, of Qdrant's |
| --- | --- | --- | --- | --- |
| No filter | 298 and 175 | 239, 276, 275 | 285, 329, 315 | 1.4, 1.4, 1.5 |
| 1% equality filter | 372 and 259 | 401, 401, 419 | 205, 213, 222 | 2.8, 2.7, 2.7 |
| 1% range filter | 544 and 264 | 391, 469, 346 | 253, 268, 174 | 3.2, 3.6, 4.1 |
| 1,900 written rows/s | 719 and 205 | 248, 284, 367 | 289, 371, 532 | 3.0, 2.7, 2.4 |

The target of twice Qdrant's rate is **missed** without a filter. Recall@10 was 0.985 to 0.992, and Qdrant was tuned to 0.955. Three earlier runs of a451b09d without a filter had 233, 200 and 282 µs against 219, 244 and 179,
which shows the noise of this method.
