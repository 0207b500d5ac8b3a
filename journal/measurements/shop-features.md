# The shop's features at 100,000 and 10 million rows

**Question.** Do partial upserts reach 25,000 rows/s, and do grouped and hybrid searches cost at most 3 times a plain one, on rows for which none of them was tuned?

## Method

```sh
segue-dev up --dir DIR --query-nodes 2 --replicas 1 --coordinators 1 --query-cores 4
python tools/time_features.py load DIR 10000000 corpus.txt
python tools/time_features.py search DIR 10000000 corpus.txt
segue-dev store --dir DIR --latency-ms 15,120 --mib-per-second 300
python tools/time_features.py upsert DIR 10000000 128
```

The rows have 128 dimensions, in 4 shards. `category` is one of 100 uneven, overlapping clusters, `parent` a product with 1 to 9 variants, and `seller` one of 10,000 values with Zipf frequencies.
A title is two of the 59,968 short descriptions of Debian's packages, and a query the first 4 words of one. The host has 32 cores, and other jobs kept its load between 30 and 225, so rounds differ by up to a factor of 2.
The first measurement on these rows led to the three changes below, so the figures after them are no longer those of unseen rows. The queries were new in each run.

## Searches

CPU ms of the proxies and the query nodes for 10 hits, with one serial client: the median and the range of 3 alternating rounds of 400 queries. A ratio divides two medians. At this rate, waking the processes is a
large part of a plain search, so the ratios of a saturated node are higher.

| Search | 100,000 rows, gRPC | REST | 10 million rows, gRPC | Ratio | REST | Ratio | gRPC before, in an earlier run | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Plain | 1.5 (1.4-3.2) | 2.0 (1.8-2.4) | 4.6 (4.3-5.1) | 1 | 4.9 (3.0-5.4) | 1 | 3.7 (3.7-5.0) | 1 |
| BM25 | 1.9 (1.1-2.3) | 1.2 (1.1-1.4) | 6.6 (5.1-6.8) | 1.5 | 6.1 (5.8-6.5) | 1.2 | 11.1 (10.6-13.4) | 3.0 |
| Hybrid of both | 3.3 (2.3-3.7) | 3.0 (2.7-3.4) | 9.4 (6.3-9.6) | 2.1 | 8.5 (7.7-10.2) | 1.7 | 15.9 (15.8-15.9) | **4.2** |
| `parent` | 3.0 (2.8-3.9) | 4.4 (2.4-4.7) | 5.3 (4.9-6.1) | 1.2 | 6.7 (5.3-7.1) | 1.4 | 6.6 (5.4-7.6) | 1.8 |
| `parent`, size 3 | 4.3 (3.7-5.9) | 4.4 (3.5-5.0) | 8.0 (6.7-8.7) | 1.8 | 8.3 (5.4-9.0) | 1.7 | 8.2 (6.8-9.2) | 2.2 |
| `seller` | 2.9 (1.9-3.2) | 2.6 (2.1-2.7) | 5.4 (5.4-6.1) | 1.2 | 4.9 (3.5-5.6) | 1.0 | 5.0 (4.7-6.0) | 1.3 |
| `seller`, size 3 | **5.6** (4.9-5.7) | 3.6 (3.5-4.6) | 10.3 (9.1-10.8) | 2.3 | 10.3 (9.9-10.8) | 2.1 | 25.8 (23.7-27.7) | **6.9** |
| `category` | 3.3 (2.5-5.9) | 2.4 (2.2-3.1) | 8.6 (7.2-9.0) | 1.9 | 8.6 (7.7-8.7) | 1.7 | 9.0 (7.0-9.3) | 2.4 |
| `category`, size 3 | **7.1** (3.7-7.5) | 4.1 (3.6-4.5) | 17.1 (13.6-20.7) | **3.7** | 20.5 (19.0-20.9) | **4.2** | 21.4 (20.6-25.6) | **5.7** |

The bold cells miss the target. Another run after the changes, in which a plain search took 4.1, had 2.6 for the hybrid search, 3.3 for `seller` and 5.0 for `category`, both of size 3. No change concerned `category`, so the
difference between its ratios is noise. Over 10 queries, each search of 10 million rows found 0.94 to 1 of the hits of its exact form.

BM25 in one process, in µs for 10 hits. Segue has three runs, beside its former code, and tantivy 0.27 one, through Python. `BenchmarkSearch` and `tools/time_tantivy.py` read the same titles.

| Titles | | 1 term | 2 terms | 4 terms | 8 terms |
| --- | --- | --- | --- | --- | --- |
| 100,000 | Before | 19-29 | 62-65 | 104-113 | 205-223 |
| | Now | 12-18 | 37-44 | 70-115 | 150-152 |
| | tantivy | 16 | 115 | 287 | 424 |
| 10 million | Before | 746-827 | 3,363-3,822 | 6,262-7,742 | 12,998-13,850 |
| | Now | 674-905 | 1,386-1,523 | 2,356-2,806 | 3,146-4,700 |
| | tantivy | 2,926 | 15,103 | 41,663 | 56,057 |

## Partial upserts

Thousands of rows/s in three runs of 6 s. 128 callers in 4 Python processes send 100 distinct keys each through 2 proxies. No call failed. The p50 was 0.3 to 1.0 s, and the p99 0.5 to 1.8 s.

| Keys | 100,000 rows, gRPC | REST | 10 million rows, gRPC | REST |
| --- | --- | --- | --- | --- |
| Zipf, exponent 1.1 | 15.2, 18.3, 28.0 | 21.4, 37.2, 34.9 | 22.1, 32.7, 26.0 | 26.5, 28.9, 32.2 |
| Uniform | 12.3, 11.4, 17.2 | 16.2, 23.6, 29.1 | 29.8, 34.9, 32.1 | 33.5, 37.6, 33.1 |
| The host's load | 170 to 225 | | 80 to 125 | |

At a load of about 400, three more runs on 100,000 rows reached 13 to 19 with Zipf keys, and 8 to 15 with uniform ones.

The decisions are in the entries on [partial upserts](../log/partial-upsert.md#the-second-attempt), [groups](../search/grouped-and-hybrid-search.md#groups-of-uneven-sizes) and [BM25](../search/keyword-search.md#ten-million-rows).
