# Iterators without server state

## Problem

The SDKs' search iterator sends back one float32, the last score. pymilvus fixes the token and the timestamp at the first
page, so neither can carry the last key. A page that ends among rows of equal score then skips the rest of them.

## Options

| Option | Result |
| --- | --- |
| Keep the last key in the proxy, by token | It is lost at a restart, and the next page may reach another proxy. |
| Put the last key in the token | The Go and Node clients would send it back, but pymilvus does not. [Node now gets it](#a-limit-among-equal-scores). |
| Never divide a group of equal scores | Chosen. The page ends before the group, or is the whole group. |

One extra row shows whether the last group continues. Only a group that fills a whole page costs further searches.

Pages are exact scans. With an approximate search, a row in a list that a page did not probe is behind the cursor for
good, and a conversion changes which lists are probed. A page therefore costs a scan of all matching vectors. Using the
int8 rows of format 2 would read a quarter of the bytes, but their error bound fails once in 30,000 rows near the cutoff.

## A limit among equal scores

Node asks for at most the rest of its `limit`, and discards a page that exceeds it. With 8 rows for each vector, the limits 5, 10 and 100 gave 0, 8 and 96 rows. Node returns the token of each page (read in 2.6.17 and 3.0.6),
so a group that exceeds a whole page is now divided for it, and the token has the last key. The next page searches that one distance with `key > LAST_KEY`, on the same view. The limits now give 5, 10 and 100 rows.

A proxy of d58eb88 knows no key, and no value of the last score makes it continue within a group.

| Option | Result |
| --- | --- |
| Divide every group at the page's end | Full pages, but most pages of such a collection could not move to d58eb88. |
| Divide only while every proxy knows the key | The bug stays during a rolling restart, and a rollback between two pages skips rows without an error. |
| Divide only a group that exceeds the page, and change the token's output fingerprint | d58eb88 reports an expiry for that token, which Node 2.6.17 logs and takes for the end. An independent tester (a model) got 7 of 200 rows after a rollback. The same could happen in an upgrade. |
| Both of the last two | Chosen. Beside d58eb88 the pages are that release's, and the rest of a divided group comes in one page. Only a token from before the rollback can expire. |

No token avoids that. d58eb88 takes a score bound and views from it, and the rows of a group have one score and are in the same views. So it returns all of the group or none. None skips rows silently. All repeats rows, which Node counts
towards its total, so it also drops the last ones. An expiry at least logs an error. Not dividing restores the loss at a `limit`, because Node never sends how many rows remain.

`TestPagesOfNodeReturnEachRowOnceAndNeverExceedTheirLimit` and `TestSearchIteratorMovesToAndFromAPreviousRelease` cover it.

## Rows that are replaced during an iteration

Each page was at first a Strong read of the current rows. A row whose new vector is behind the cursor was then missed, and one
that moved the other way was returned twice. `verify` showed both within a minute, once it used iterators.

| Option | Result |
| --- | --- |
| Return the rows that were written since the first page at the end | An iteration with a limit never gets there, so it misses even a row whose price alone has changed. |
| Return changed rows behind the cursor on the next page | It needs a log position per page, and pymilvus returns only one float. It also repeats every row that is upserted with the same vector. |
| A catalog snapshot per iteration | A flush and several swaps for each iterator, and a second copy on the query nodes. |
| Retain a view, and put its log positions in the token | The older protocol has no token, only 64 bits of timestamp. A replica without the view would have to read the position of every row. |
| Retain a view, and compare fingerprints | Chosen. |

A view is immutable already, so retaining one costs a reference. The fingerprint is the sum of the hashes of the matching keys and
vectors. It fits in the timestamp beside a random ID, and a sum does not change with splits, compactions or formats. That makes the
retained view a mere cache: after a restart, a page from any view with the same fingerprint is right. A different fingerprint
fails the iteration, because no stateless answer can be right then. The price is one more pass over the matching vectors on the first page.

A page is not hedged while its node serves the shard, even if that node is silent. With the hedge for silent nodes, 43 of 80 iterations
under upserts expired while one of four query nodes was paused for 300 ms at a time, and 5 of 91 during a compaction and a restart of
the other roles. A page now waits for a lost node until the routing omits it, or its connection closes.

## Evidence

`test_iterators.py` and `test_upgrade.py` page through 20,000 rows in which every vector occurs at least 5 times and one
1,500 times, across proxy restarts, a rollback and a conversion, and compare the whole order with brute force.

## The resulting rules

A replica retains the view of a search iterator's first page for 10 minutes after each page. If these views hold more outdated bytes than the replica has, plus 256 MiB, it drops the
least recently used ones.

After each page, the proxy has a second replica of each shard retain the same view, for 10 minutes after its last use. It asks that replica if the first has lost the view and cannot restore it.

The iterator's token has the log sequences of its views, and fingerprints of their keys, vectors and output fields. A replica without the view restores it from its current rows: it hides
the later ones, and revives those that were replaced or deleted since. If a flush or a compaction has dropped one of those, the fingerprints differ, and the iterator expires unless the second replica has the view. It also
expires on a node with other SIMD instructions, whose scores differ by rounding.

pymilvus's `Collection.search_iterator` and Java's `searchIterator` carry only a short ID and the sum of the fingerprints. Without their view on either replica, they continue on the current rows if
that sum is unchanged, and expire otherwise. If a replica has other rows under the ID and query of a first page, the proxy draws another ID. After 16 attempts, which takes thousands of
equal iterators within 10 minutes, the older iterator loses its view. The sum has 32 bits. With a `radius`, they keep 26, partly in the ID, so their first page takes two searches.

## The first pages of a large query iterator

With an unindexed filter, 4 million rows took 13 to 41 times the CPU time of 400,000. We had suspected the pages before the key index exists. A profile per page showed one such page at both sizes.
The excess was in the next 20 pages: until the filtered column was resident, each sorted the 100,000 rows that it had tested, and then verified nearly every block. That was 440 of 1,720 ms, and the sort was half of it.
Rows that are on average less than a block apart are now verified as one range, without the sort. That alone did not suffice: four runs had ratios of 14 to 21, because
residency comes after 7 to 40 pages, depending on the load. A page also tested its rows against the key bound that had selected them, and so verified the key column too. It no longer does.
Four runs on a host with a load of 80 then had ratios of 11 to 18, against a limit of 20.
