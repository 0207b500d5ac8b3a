# Synthetic vectors

## Problem

Benchmarks need ten million or more vectors, new ones during the run, and all of them again for the exact search that measures recall.
Storing them costs 5 GB beside the cluster. Well-separated Gaussian clusters are cheap, but an inverted file reaches any recall on them with a few probes.

## Design

A row is a pure function of the seed and its index, so the benchmark stores only a version number per write. There are 300 clusters with log-normal
sizes. Each is a Gaussian along some of 96 shared directions, plus isotropic noise. A center's norm is 0.8 of a cluster's radius, so the clusters overlap.

The hardness measure is the local intrinsic dimension: the maximum-likelihood estimate over the 50 nearest of 200,000 rows, pooled over the queries.

| data | estimate |
| --- | --- |
| real SIFT descriptors (200 queries; the median per query is 21.5) | 16.3 |
| 32 directions per cluster | 21.1 |
| 40 directions | 22.9 |
| **48 directions** | **24.8** |

The first guess was that 32 directions plus noise would give 25. The estimate is far below the true dimension at this sample size.
The target of 25 makes the set harder than SIFT by this measure.

A 128-d row takes 1.6 to 2.6 µs in portable Go on a busy 32-core EPYC, so ten million rows cost under a second on all cores. Normal values are sums of
four uniform ones from one SplitMix64 output, and the noise is the sum of two windows of a fixed table.
