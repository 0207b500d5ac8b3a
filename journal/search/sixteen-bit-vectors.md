# 16-bit vectors are stored at their width, and widened where they are scored

**Problem.** A collection of float16 embeddings had to be stored as float32, which doubles its log, segments, cache and unflushed rows.

**Decision.** `column.Vectors` holds bytes and an encoding. A search keeps a row in its stored form through the prefetch, the record of read bytes and a cold read, and widens it
into one buffer just before a distance (`VCVTPH2PS`, or a shift for bfloat16). Codes, codebooks and every distance kernel are unchanged, so a 16-bit column gives exactly the hits of its float32 values.
A test checks that for each kind of source.

| Rejected, not built | Reason |
| --- | --- |
| float32 with an attribute | It saves nothing. |
| Widening when a segment is opened | It saves no memory, and a mapped file would become heap. |
| Distance kernels for each encoding | Three more sets, for a step that only the rows near the k-th distance reach. The float64 distance of a hit is scalar anyway. |
| Rounding a float32 query to the field's type | It only loses precision. |
| Truncating to bfloat16, as Milvus's REST does | A row written over REST would differ from the same row rounded by NumPy or PyTorch. |

Parquet has a logical type for float16, which DuckDB and pyarrow read from a segment, and none for bfloat16. Exports widen to float32, so their readers and writers have one vector type.
pymilvus 2.6 declares any query of type `bytes` as a binary vector, so a 16-bit field accepts that declaration.

## Measurements

60,000 clustered rows of 768 dimensions, one shard, one search at a time, three alternated rounds of 200 searches. The host had a load of about 200 on 32 cores, so only large differences count.

| | float32 | float16 | bfloat16 |
| --- | --- | --- | --- |
| Stored MB, with the index | 238 | 146 | 146 |
| Recall@10 against the float32 rows | 0.999 to 1 | 0.998 to 1 | 0.997 |
| Query node's CPU µs, gRPC | 1,656, 634, 662 | 827, 416, 445 | 838, 349, 436 |
| The same over REST | 783, 566, 618 | 528, 348, 297 | 509, 365, 340 |
| With a filter of 5,000 rows | 674, 291, 267 | 544, 352, 327 | 512, 387, 293 |

The saving is 39% and not 50%, because the index keeps its 8-bit rerank rows. Each collection had its own codebook, and the lower search cost of the 16-bit types was not traced to the encoding.
