# Decoding reads without allocation

## Problem

A 6-shard search spent 93 µs of the query nodes' time in `proto.Unmarshal`, 22 µs in `Marshal`, and 81 µs in `mallocgc`, which overlaps
both. The proxy spent another 45 µs decoding. Between two packets other processes evict the caches, so each allocation misses them and
costs about a microsecond. Generated code had not helped, since it allocates as much ([read-transport.md](read-transport.md)).

## Options

| Option | Result |
| --- | --- |
| A flat layout | Not built. It needs its own rules for adding fields between generations, and saves only the varints. |
| Protobuf bytes, decoded on `protowire` into reused messages | Chosen. A field that the decoder does not list goes to the library, so a new field needs no code. A test compares both on random, merged and corrupt input. |
| A cache of decoded filters by their bytes | Not built. It would gain only where filters repeat. |

Reads, calls and responses are pooled with it, and a table of slots replaced the map of calls.

## Measurements

Inclusive samples in µs per search, from one profile each, with the load of [read-batching.md](read-batching.md). The batch size changed
at the same time.

| Decoding of requests on the query nodes | µs |
| --- | --- |
| The library | 93 |
| `readcodec`, with the filter by the library | 57, of which the filter is 44 |
| The filter's nodes in one new allocation | 41, of which about 25 allocate and fault in that memory |

The filter's nodes are now reused as well, which was not profiled at this load. Decoding six responses still takes the proxy 17 µs,
mostly in cache misses on the pooled messages.

## Not done

- The read that ends in `EAGAIN` after each packet. Go's poller is edge-triggered, so skipping it can miss a close that arrived with the
  last data. All of the proxy's `recvfrom` calls together take 20 µs per search.
- One timer for all hedges. A read's `select` and timer take about 12 µs.
- A decoder of the same kind for Milvus' `SearchRequest`, which takes the library about 22 µs.
