# The messages of a search in the proxy

## Problem

With [the own gRPC server](../protocol/public-transport.md#an-own-server-with-slots), decoding, checking and planning a request were 8.8% of the proxy in
`headline`. In `shop`, building and marshalling the response were 7.6%, and each node returned a whole page, of which a sixth was used.

## Requests

| Option | Result |
| --- | --- |
| A decoder for all fields | It removes neither the JSON in `params` nor the resolution of the output fields, and repeats every check. Not built. |
| Cache the plan by the bytes of all fields but the vectors, the filter and the timestamp | Chosen. A miss runs the ordinary code, so there is one implementation of each check. |

A template is valid for one immutable `Collection`, so new routing replaces it. In a profile of `shop` the request fell to 3.6% of the proxy,
of which 2.1% parses the filter. Filters differ too often for a cache. A request with filter templates has their values in its key, so it
usually misses, and costs about what it did before. `FuzzSearchTemplate` compares both paths.

## Responses

The inline path writes the wire format from the merged columns. Vectors and arrays go through the library, which copies a vector whole.
A seeded test compares the result with the library's for every type. In one profile of `shop` each, encoding fell from 7.6% of the proxy to 2.4%.

## Shares

A node with a sixth of the rows prunes for 6 of 10 hits, or 47 of 200, and `returns_share` lets it return no more. A selective filter can
match rows of one node only, so the proxy repeats the search in full if the merged hits are fewer than the limit and a node has returned its
whole share. That depends only on the responses, so replicas still agree. Iterators do not use shares, since they never return to a distance.

| `shop`, 60,000 rows, both binaries at the same time | Before | With shares and templates |
| --- | --- | --- |
| Proxy, CPU µs per search | 391, 411, 380 | 332, 354, 326 |
| Query nodes | 1,656, 1,779, 1,614 | 1,469, 1,695, 1,567 |
| Recall@10 | 0.995, 0.995, 0.995 | 0.997, 0.995, 0.993 |

Shares were not timed apart from the templates. The gain of the nodes is theirs alone.
