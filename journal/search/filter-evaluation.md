# Filters are evaluated lazily, with sorted permutations as indexes

## Problem

The first design turned each filter into a bitmap. A bitmap over 1.7 million rows is 212 KB to write per request, and the generic
evaluator takes 40 to 55 ns per row to fill it (64 to 97 ms measured). A whole search should take about 100 µs.

## Choice

A compiled filter answers three questions per segment: does this row match, about how many do, and which. The searcher asks the
first only about candidates that pass the distance bound, and the last only if the count is small.

- The index is the row numbers sorted by value, with every 64th value copied out to shorten the binary search: 4.5 bytes per row.
  One structure serves equality, ranges, sets, their negations, prefixes, nulls, JSON paths and key order, and gives exact counts.
  Per-value bitmaps were not built: they suit only fields with few values.
- An index may cover fewer or more rows than a view has. That lets the growing unflushed rows use one too: the rest is scanned,
  and the index is rebuilt in the background after 1/16 growth.
- Negations are pushed to the leaves at compile time. There, unknown is false under either sign, so evaluation is two-valued, and
  `not (a > 5)` becomes an index range.
- Four fields are indexed at load. With indexes on demand only, each node of a rolling restart would scan for its first filtered
  searches. A whole load with one integer index takes 32 to 141 ms.

Measured on the shard of `BenchmarkReplica`, on a loaded host: a count of 0.01% takes 5 to 6 µs with the index and 64 to 97 ms when
`+ 0` hides the field from it.

## Wrong guesses

| Guess | Result | Change |
| --- | --- | --- |
| The number of matches is enough to choose between an exact scan and probing | An unindexed filter of 1% looked cheap, but listing it evaluates every row: 83 ms per search | The filter also reports the rows that a listing evaluates: 3.6 to 6.0 ms |
| The lengths of an `or`'s ranges add up to a usable estimate | The model test found 400 estimated for 141 rows, from overlapping ranges | Wide ranges are estimated from a sample of the table |
| A wide range is faster to scan than to read from the index, and a count can allocate per segment | A count of 50% took 7 to 11 ms and 16 MB | Exact ranges are read unsorted into one buffer: 3.4 to 6.4 ms and 0.9 MB (both changes together) |
| List elements can go through the expression parser | 100,000 keys took 42 ms | A lone literal skips the precedence levels, and the list doubles when full: 18 to 24 ms |

## Open

[filtered-search.md](filtered-search.md) closed the gap for indexed strings. Arithmetic is interpreted row by row; a column-at-a-time evaluator would speed up
counts that use it.

## Paging

A page of a query has the keys above the previous page. Each segment was read in key order up to the page size, or scanned whole if
that looked cheaper, and the choice ignored the cost of an unindexed filter. So the work per page grew with the collection. All segments now advance to a
common key in rounds, and a page evaluates only the rows of its key range.

CPU seconds of the query nodes at 400,000 and 4 million rows:

| Step | Iterator, `price % 100 == 1` | Delete, `price < 500` |
| --- | --- | --- |
| Rounds that grow by half, from one page | 0.13 and 3.05 | 0.35 and 4.46 |
| Rounds that grow by a quarter, from a quarter page | 0.10 and 1.84 | 0.48 and 3.60 |
| And rows prefetched in batches of 64, since key order is random in a segment | 0.10 and 1.30 | 0.36 and 3.77 |

A page's rows are then random in each segment, so until the columns are resident it verifies a block for each. Sorting and verifying them took 45% of the iterator's time. Verifying the whole range, if the rows are up to six blocks apart,
gave 1.42, 1.80 and 1.78 s for 4 million rows, against 2.02, 1.72 and 1.56 at the same times on a saturated host: no clear gain. The ratio to 400,000 rows was 14 to 18, against 12 to 22.

Each row of the table is one run on a loaded host. A heap over the segments' next matches was rejected: a segment without matches would be read to its end for every page.

## Substrings

A `like` filter with a substring cost 80 to 125 ns per row of 57 bytes, most of it in the interpreter and in `matchPattern`. A scan of consecutive rows now compares three bytes of the pattern's longest literal
at 64 offsets at a time, over the column's bytes without regard to rows. Only a row that has the literal is evaluated.

An approximate search may test rows for a quarter of an exact scan's cost before it gives up. That budget assumed a fixed cost per scanned row, and now follows the filter's own estimate.
