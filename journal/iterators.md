# Iterators without server state

## Problem

The SDKs' search iterator sends back one float32, the last score. pymilvus fixes the token and the timestamp at the first
page, so neither can carry the last key. A page that ends among rows of equal score then skips the rest of them.

## Options

| Option | Result |
| --- | --- |
| Keep the last key in the proxy, by token | It is lost at a restart, and the next page may reach another proxy. |
| Put the last key in the token | The Go and Node clients would send it back, but pymilvus does not. |
| Never divide a group of equal scores | Chosen. The page ends before the group, or is the whole group. |

One extra row shows whether the last group continues. Only a group that fills a whole page costs further searches.

Pages are exact scans. With an approximate search, a row in a list that a page did not probe is behind the cursor for
good, and a conversion changes which lists are probed. A page therefore costs a scan of all matching vectors. Using the
int8 rows of format 2 would read a quarter of the bytes, but their error bound fails once in 30,000 rows near the cutoff.

Milvus iterates over a snapshot. Replicas here keep no old row versions, so each page is a Strong read of current rows.

## Evidence

`test_iterators.py` and `test_upgrade.py` page through 20,000 rows in which every vector occurs at least 5 times and one
1,500 times, across proxy restarts, a rollback and a conversion, and compare the whole order with brute force.
