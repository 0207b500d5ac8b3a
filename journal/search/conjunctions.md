# Conjunctions are evaluated from one byte per row and field

## Problem

Most searches of the `shop` scenario have a conjunction of string, boolean and number conditions. Only one interval of a filter had a
sketch, so the other conditions were interpreted row by row, with two cache misses for a string. In `BenchmarkShop`, half of the
search time was `Selection.Matches`, and a filter of a category and a brand, which matches about 500 rows of a shard, cost three
times an unfiltered search. Sorting the strings of a merged index took 2 µs per row and field.

**Limit.** Three bytes for each of the 35,000 rows of a category are 105 kB, about 5 µs at memory speed. Interpreting them took over 3 ms.

## Choice

- **Buckets end at value boundaries.** A value with 1/128 of the rows has its own bucket, so one byte decides `==`, `in` and booleans as
  well as ranges, for fields and JSON paths. Only a row of a partly covered bucket reads its column.
- **Masks.** For a probed list, the bytes of all conditions are compared and intersected. A list without a match costs no code.
- **Covers.** Each index of a merged table repeats the other indexes' bytes in its own order. Listing a conjunction then reads consecutive
  memory, and so does the sample that estimates its count. The count needs no assumption of independence.
- **Concentration.** The masks of the best 16 lists give the selectivity near the query. A filter on the query's own category starts with
  about the lists of an unfiltered search, not with those of a 2% filter.
- **Builds.** Strings and booleans are sorted by counting through a dictionary, and floats by the radix sort of the integers.

Covers change neither an estimate nor the order of candidates, which a test checks. So they cannot make replicas disagree.

## Measurements

CPU µs per search over 3 shards of 1.67 million rows, for 24 hits; a fifth of the queries are unlike the rows. The five builds ran
once each, at the same time, at load average 90 to 120. The unfiltered row shows the noise. Recall was 0.985 to 0.999 with every filter.

| Filter, with `in_stock` and often a price | Parent | 514137d | And no closed levels | That without covers | That without concentration |
| --- | --- | --- | --- | --- | --- |
| None | 4,186 | 4,175 | 4,110 | 4,712 | 4,247 |
| Price | 5,635 | 4,016 | 3,471 | 4,268 | 3,715 |
| Brands | 6,257 | 2,663 | 2,188 | 2,853 | 2,066 |
| Own category | 5,761 | 1,846 | 2,018 | 2,269 | 2,366 |
| Own category, brands | 11,525 | 622 | 562 | 2,126 | 545 |
| Other category | 7,704 | 3,042 | 2,957 | 3,715 | 2,849 |
| Other category, brands | 15,537 | 979 | 935 | 1,813 | 895 |
| Mix | 6,819 | 2,587 | 2,490 | 3,169 | 2,623 |

Without the unlike queries, concentration took the own category from 1,228 to 953 µs. Building an index of a million rows went from 2,161 to 94 ns
per row for 2,000 strings, from 1,064 to 122 for floats, and from 463 to 75 for booleans.

"No closed levels": a list whose group was scored late had its level raised above those already probed, and then needed its exact centroid
distance. That was 16% of a search with a range of 0.1%. A listed scan now consumes its candidates, so levels need no such order.

## Single ranges still cost more than no filter

The goal was missed. The same runs, for 10 hits:

| Range | None | 0.01% | 0.1% | 0.3% | 1% | 3% | 10% | 20% | 50% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Parent | 300 | 194 | 1,118 | 1,260 | 1,076 | 953 | 610 | 506 | 421 |
| 514137d | 232 | 202 | 749 | 1,023 | 1,505 | 807 | 499 | 360 | 329 |

The loss at 1% is probably from searches that start with masks and then list. Pricing a listed row at 12 or 20 ns instead of 6 gained
at most a tenth there; it is now 10. Later changes of the stopping rule made a range of 0.1% scan half of its candidates, at recall 0.998. So up to about 3,000
candidates are now scanned in one round without levels, each with its own centroid distance: 1,147 to 841 µs at 0.1%, and 1,023 to 769 for another category with
brands. Extending that to 5,000 candidates lost, 1,300 to 2,160 µs.

Counted at 1%, per shard: 640 lists, 1,450 codes and 58 reranked rows, against 71 lists, 10,800 codes and 104 rows without a filter. The
cost is no longer the codes. It is spread over ranking more lists on the node, listing or masking, one cache miss per code, and the rounds of the
stopping rule; none is over a quarter.

| Option, not built | Estimate |
| --- | --- |
| A copy of the codes per field, encoded against coarse lists and ordered by (list, value) | The only option that removes the ranking. But each rebuild of the merged index would read and encode every vector: about 0.6 s per field and 1.67 million rows, and from disk for large shards. The smaller merged indexes need copies too, and the unflushed rows would still need the fine lists. |
| A copy ordered by (stored list, value), without encoding | Saves most of the code scan for 3% to 50%: about 7% of the search time of `headline`'s mix, for 24 bytes per row and field. |
| Each row's list in the order of each index | Saves 8% of a listed search, for 4 bytes per row and field. |
| A bitmap of the whole shard per search | 209 kB per condition, 10 µs or more each, and it grows with the shard. |

Scanning a whole list from one match in 5 instead of one in 12 made no measurable difference.
