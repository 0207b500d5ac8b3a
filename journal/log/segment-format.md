# Segment version 2: Parquet that is searched in place

Problem: the segment must be ordinary Parquet for DuckDB and pyarrow, while query nodes rerank straight
from the mapped file and conversion rewrites every byte of the database.

Figures are from a 32-core AMD EPYC host at a load average of 30 to 70, so read them as ratios.

## The type of a vector

| Option | External readers see | In place |
| --- | --- | --- |
| `FIXED_LEN_BYTE_ARRAY(4 × dimension)` | A blob | Yes |
| `LIST<FLOAT>` | `FLOAT[]`; `list_distance` works | Yes |

A list looks as if it interleaves levels and values, but a page stores all levels first and the plain
values contiguously after them. Run-length levels cost 5 bytes per 128-d row (1%), and are the same for
every full page, so they are encoded once. Chosen: the list. pyarrow 27.0 and DuckDB 2.0.1 read the same
10,001 rows of every field type, and pyarrow's vectors equal the input.

## The writer

`BenchmarkVectorColumn`: 120,000 rows of key, position and 128-d vector, six runs.

| Option | GB/s |
| --- | --- |
| parquet-go's `GenericWriter`, fixed-length arrays, no page bounds, reused | 1.0–1.8 |
| parquet-go's metadata types and Thrift encoder, pages assembled here | 3.9–5.9 |
| A bare copy | 9.5–19.6 |

Chosen: the second. Besides the speed, it gives an exact power-of-two row count per page, 64-byte
alignment and one reused output buffer. The remaining gap to a copy includes the checksum, which is
computed page by page while the page is in the cache. The cost is about 150 lines of page encoding; a
test reads the result with parquet-go's general reader.

Pages of a column must be adjacent, so alignment needs padding inside a page. It is an unassigned Thrift
field in the page header, which all three readers skip. An aligned 128-d row spans 8 cache lines instead
of 9; the effect on search was not measured.

## Finding the pages

Walking the page headers would touch every MiB of the file at `Open`, and cost one request per page for
a ranged reader. Parquet's offset index gives the start of a header, not of the values. The footer
therefore has a directory of value extents, with a checksum per scalar column. `Open` takes 8 to 10 µs
for a 65 MB segment, and a tombstone merge verifies the two columns that it reads.

## What failed

The first reader decoded the footer with parquet-go's Thrift decoder into a struct with only the
key-value field. It survived 325,000 fuzz inputs. A constructed footer of 7 bytes that states a list of
2³¹ − 1 entries then made it allocate 64 GiB: the fuzzer had no check on memory, and untouched pages cost
nothing. The reader now locates its two keys in the footer bytes and decodes only their values.
`TestAMalformedFooterIsCorruptAndNeedsLittleMemory` keeps the case.

## Narrow numbers

Storing int8 and float at their declared widths would save up to 4 bytes per value in a row of about
540, but every load would copy the column to the heap to widen it. They stay `INT64` and `DOUBLE`.

## Tombstone version 2

Sorting and storing differences takes a tombstone from 16 to 5.0 bytes (integer keys) and from 26.9 to
9.0 (string keys). Decoding is no longer free: 38 ns and 170 ns per key. Every replica downloads every
tombstone file, so the smaller file was preferred. Unlimited prefix sharing would let a small file
decode to a quadratic size, so every 16th key is stored whole.
