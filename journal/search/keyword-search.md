# Keyword search stores no terms, and scores with the statistics of the live rows

## Problem

A shop needs BM25, `TEXT_MATCH` and sparse vectors. Without them, a word could be found only by `like`, which scans every text.

## What is stored

| Option | For | Against |
| --- | --- | --- |
| An index file for each segment | No work at a load | A new file kind for flush, compaction, conversion, repair, backups and garbage collection. Not built. |
| Term frequencies as a column, computed by the proxy, as in Milvus | No analysis at a load | The column is as large as the text. Milvus hashes terms to 32 bits, and a collision would let a delete by `TEXT_MATCH` remove other rows. A partial upsert must recompute it, and it enters the hash that identifies a resend. Not built. |
| **Only the text** | Writes, resends, export and import are unchanged. The output field is a column of empty values. | A query node analyzes each text whenever it loads a segment. |

So the load decides. On 571,106 comment lines of the Go distribution and its modules (38.5 MB, 6.1 million words), one core built the
index at 28, 38 and 42 MB/s with the standard analyzer, and at 18, 22 and 26 MB/s with the English one. tantivy 0.27, through Python, took 4.8 to 5.1 CPU s,
which is 8 MB/s. A node with 10 million titles of 100 bytes so needs 24 to 56 core-seconds more to start. Segments load in parallel. An index file is
the next step if long texts make that matter, and needs no change of the schema.

The first version filtered each token and then looked up its term, and cached stems in a map. A direct-mapped cache from a short token to its term ID skips both. On a
saturated host, in single runs, it took the English analyzer from 7 to 17 MB/s, and the standard one only from 22 to 25: the guess that the dictionary's lookups were most of the time
was wrong, since the rare tokens, which miss any cache, are the expensive ones.

Unflushed rows have append-only lists. A view cuts each at its row count, so it needs no copy.

## Statistics

The statistics of segments would count replaced rows, and count a split's shared segments twice. Those of one shard, as in Milvus, make a score depend on the
hash of its key. So a first read sums the row count, the length and the document frequencies over the live rows of all shards, and each node gets the same weights.
A frequency costs one test of the delete bitmap for each posting, unless the segment has no delete. The proxy keeps statistics for 1 s, so frequent terms, which
are the expensive ones, are counted about once a second. A strong search always counts. Maintaining frequencies at each delete would need the analysis of the deleted text
in the path that applies the log, and a version of each count for each view; it was not built.

## Search

Block-max MaxScore, in windows of 2,048 rows, with a bound for each 64 postings. It is exact, including the order of equal scores by key, so it cannot
skip a block whose bound equals the threshold.

- A block's bound must hold for any `k1`, `b` and mean length. The pair of the highest frequency and the shortest row is valid but loose. The index instead keeps
  the highest `frequency / (0.25 + 0.75 length / mean)` at the segment's own mean, and a search scales it by the smaller ratio of the two summands.
- Each term's part of a score is rounded to float32 and summed in float64. The sum then does not depend on the order of the terms, which differs between windows and replicas.
- Ordering the terms by bound per posting instead of by bound gained 0 to 9%, and a branch-free search in a list a further -3 to 10% (queries of 4 and 8 terms, two runs each).

[The manual](../../docs/reference/performance.md#keyword-search) has the comparison with tantivy, in three alternated runs before those two changes. By the medians, Segue is 4 to 7 times
as fast for 10 hits, and 1.9 to 2.6 times for 100. Its slowest run for 100 hits and 8 terms was only 1.1 times as fast, and in a first run on a saturated host it was slower for 100 hits of one term (608 against 412 µs).
A third of the time of long queries is the lookup of optional terms, which bitmaps of the frequent terms could save.
tantivy's figures include a call from Python. Its postings are compressed, and Segue's take 8 bytes each. It stores a row's length in one byte, and breaks ties by row.

## TEXT_MATCH

It is an element index of package `filter`, whose elements are the terms. So it gets the planning of conjunctions and the merged indexes of dense searches, at the price of a second
copy of the postings. Rows that no index covers are analyzed by the search.

## On a cluster

The manual has the figures. A hybrid search costs 2.1 to 2.6 dense ones at 100,000 rows, and about 3 (2.4 to 3.2) at 1 million.

The worst case was a strong BM25 search, at 6.2 to 6.7 CPU ms for 1 million rows against 2.4 to 2.6 for a bounded one: it counts the deleted postings of its stop words.
Summing the bitmap's bits without a branch, and checking afterwards that no later delete has set one, took it to 4.7 to 4.9, and the bounded one to 2.2 to 2.4. The figures
for 100,000 rows precede that change. One serial client also finds few terms in the cache of 1 s, so most of its bounded searches need both reads.

For 45 s, writes and the model's checks of every read ran while 14 query nodes, workers and coordinators were killed and restarted with empty caches, and the 3 shards split. All 35 rounds agreed.

## Ten million rows

A BM25 search took 11 CPU ms, and a hybrid search 4.2 times a dense one. 58% of a query node's time was cache misses in the postings of frequent terms: each window moved every cursor, and read the first row of each block to find its bound.
A block's entry now has its last row, so a frequent term is bounded without a posting. A lookup finds its block in those entries, and starts at the interpolated position. That costs 4 bytes per 64 postings.
Queries of 2 to 8 terms became 2.4 to 3.8 times as fast in one process, and the search on a cluster took 6.6 ms ([figures](../measurements/shop-features.md)). A rare term still moves its cursor, because its block spans many windows that lack it.

## Generation 3

It has the file versions of generation 2, so nothing is converted, and the gate stays armed until a write. The creation of a collection that needs it therefore commits the
gate first. `--max-generation 2` lets one binary stand for both generations, so that `headline` remains the upgrade from 1 to 2; the test of the refusal uses the real d58eb88 too.
Catalog records keep envelope version 1: `check` and `repair` of d58eb88 found no damage in a bucket with a BM25 collection.

## Tests

The seeded comparison with a scan fails if ties are pruned, or if the bounds are not scaled. It passed without the check that a skipped block ends in its window, so that has a test of its own.

## Memory of distinct terms

The estimate of a build was 4 times the column, which assumes repeated terms. Rows whose terms are all distinct take about 10 times in a segment, and 16 times while they are unflushed.
The worst-case factor would refuse ordinary text. The estimates now analyze a sixteenth of the rows, and let the rest add terms at the rate of those that the sample has once.

| Terms of 10,000 rows | Estimate / measured, segment | Unflushed |
| --- | --- | --- |
| All distinct | 1.5 | 1.1 |
| Zipf | 1.6 | 1.4 |
| 1,000 words | 1.1 | 0.9 |
| 16,000 equally frequent sparse indexes | 3.2 | 3.4 |

Milvus also refuses a negative sparse value (`ValidateSparseFloatRows` in its source).
