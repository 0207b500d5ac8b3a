# Import and export

## Keys for rows without keys

An insert into an auto-ID collection cannot be repeated, so the client derives keys and upserts. These options were reasoned, not built:

| Option | Defect |
| --- | --- |
| A checkpoint file | A request with an unknown outcome is still duplicated |
| Hash of the whole file, plus the row number | Correcting one bad row changes every key, so the rerun duplicates all earlier rows |
| Hash of the path or first row, plus the row number | Another file with that path or first row silently replaces rows |
| Hash of base name, row number and row (chosen, and later [deleted](../bugs/bug-113-hashed-import-keys.md#hashed-keys-are-deleted)) | Birthday collisions in 62 bits |

The client validates each request in file order before it sends it, so deleting a bad line renumbers only rows that were never sent.

Automatic IDs used to start at 1 in every cluster. An insert after an import from another cluster would then have replaced an
imported row. The counter now starts at the time in milliseconds times 2^18.

## Duplicate keys

A request waits only for the unacknowledged earlier requests with which it shares a key hash. Not covered: a proxy that pauses with
an attempt, and applies it after the retry and a later row of the same key.

## Export

With sequential pages the export was the slowest path, and neither the client (2 s of CPU in 5.4 s) nor the profiled servers were busy.
Each shard also returned a full page of vectors, of which the proxy kept a quarter. A key-only query now finds the end of each range,
and 6 ranges are read at once. 1M SIFT rows to fvecs, alternating, 4 shared cores of a loaded host: 5.22, 5.40 and 7.24 s before;
4.50, 4.37 and 4.25 s after. The boundary queries are still sequential.

## JSON Lines

Import took 12.6 to 12.8 s of CPU for 1M rows, against 1.8 s for fvecs. Components of at most 15 digits now take one exact division in
place of `strconv.ParseFloat`: 8.1 s of CPU (one run). The wall time did not improve (13.2 s against 12.6 to 14.5 s), with other jobs on the same
cores and a load average near 200. SIFT components are short; 17-digit numbers from Python's `json` gain nothing.

## Parquet

The reader ignores the stored Arrow schema, so fixed-size, large and dictionary types arrive as plain lists and strings. 34 files from
pyarrow, pandas, DuckDB, polars and NumPy imported with exact vectors. One wrong guess: the library reads the JSON logical type as plain
text, so DuckDB's JSON columns became strings until the reader checked the Parquet type itself. One file is decoded on one goroutine.
