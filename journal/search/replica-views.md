# Snapshots of a replica without copying

## Problem

A replica applies about 25 chunks a second to 1.7 million rows. A reader must see each chunk whole, or an upsert shows two
rows or none. Readers must not take a lock, and a manifest load must not stall them or the log reader.

## Deletes

Only the chosen option was built; the other figures are calculated.

| Option | Cost per chunk of 100 deletes | Memory per row |
| --- | --- | --- |
| Copy the bitmaps | 212 KB of garbage | 1 bit |
| Copy-on-write pages of 512 bytes | About 50 KB, since uniform keys touch a different page each | 1 bit |
| A shared bitmap and a list of later deletes to undo | None, but a slow reader searches a list that grows as it runs | 1 bit |
| A shared bitmap and the chunk number of each delete | None; a 32-bit number wraps after 50 days at 1,000 chunks a second | 4.1 bytes |
| **A shared bitmap and the ordinal of each delete in its segment** | None; an ordinal is at most the row count, so it cannot wrap | 4.1 bytes |

A view stores each segment's delete count and ignores higher ordinals. It reads an ordinal only when the bit is set, so a live
row costs one bitmap load. Measured: 0.28 to 0.39 ms per chunk of 100 upserts, with decoding and vector encoding.

## Positions

Every record in memory is at or after the flush sequence, and every segment row is below it. So a record deletes a segment's row
without comparing positions. Positions are needed only for tombstone files, and are read for that pass alone, which saves 8
bytes per row. The key index is built after that pass, over live rows only; two live rows of one key in a segment are then
reported as corruption.

## Keys of unflushed rows

A hash table with one entry per row degrades under Zipf keys, where one key has thousands of rows in one probe sequence. A table
with one entry per key hides the older row from an older view. The table holds the newest row, and each row links to the previous
row of its key; a reader follows links only past the rows that are newer than its view.

## Loads

The loader builds new segments privately and replays the in-memory log on them until a check under the mutex finds nothing new.
The mutex then covers only the construction of a view. Unflushed rows are rebuilt after a flush rather than kept in generations:
generations would multiply the slices that every search visits, whereas a rebuild re-encodes only the rows that arrived during the
flush. It assigns those rows to lists again, which could be avoided by carrying the list numbers over.

A manifest that is ahead of the log reader brings tombstones for segments that current views share. Applying them in place would
hide a row whose replacement is not visible yet, so the loader copies that segment's deletes first.

## What the tests missed

Eight deliberate defects were built in to test the tests. The seeded model tests caught seven. They missed the removal of the copy
above: the ordinals protect the views that exist, so the defect shows only if a chunk is applied between the tombstone pass and
the swap. `TestManifestAheadOfLogDeletesNothingBeforeItsSwap` now forces that order.
