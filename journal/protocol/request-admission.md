# Admission before a request is read

## Problem

gRPC reads and decodes a whole message, up to 64 MiB, before any interceptor runs. The limits on reads and writes in
progress therefore did not bound a proxy's memory. Decoding also expands: two bytes encode an empty message of over 100.

## Options

| Option | Result |
| --- | --- |
| Admit in the tap handler | It sees the headers but no length, so each call would count as 64 MiB. Not built. |
| Admit in a codec | The frames are already in memory. Not built. |
| Parse HTTP/2 frames in a connection wrapper | It sees the length, but cannot refuse one stream cleanly. Not built. |
| Wrap each method handler, and read the 5-byte prefix from the transport stream | Chosen. |

The transport stream has exported methods to read the prefix and the body separately, though its type is internal. That
ties `admission.go` to gRPC's version. If the methods change, every call fails, so the tests cannot miss it.

A message above 16 KiB is also scanned with its descriptor before decoding, and reserves its worst-case expansion.

| 64 clients send 48 MiB requests over gRPC, then over REST (`test_limits.py`) | Peak RSS of the proxy |
| --- | --- |
| A limit of 64 GiB, which admits everything | 6,536 MiB |
| A limit of 256 MiB | 880 and 762 MiB |

RSS is about three times the limit, because the collector lets the heap double and each refused stream may already have
buffered its 4 MiB window. Requests are refused instead of queued, since a queued stream keeps that buffer.

## Read slots per collection

Reads of a collection without replicas wait up to 10 s, and could hold every slot. A fixed quota would either cap a
cluster with one collection or fail with several stalled ones. A collection may instead hold three times the free slots:
768 of 1,024 alone, and then 192 for a second one.

## Later

The public port now has its own gRPC server ([public-transport.md](public-transport.md)), which admits a message by its prefix without any
internal type of grpc-go. It discards the data of a refused stream instead of buffering its window.

## The resulting limits

| Item | Limit |
| --- | --- |
| Request | 64 MiB |
| Rows in a write | 1,048,576, and 127 MiB as log records |
| `offset + limit`; query vectors in a search | 16,384 each |
| Rows in a result | 1,048,576, and 100 MiB unless it is one row. A search counts as `nq * (offset + limit)` rows. An array counts as its JSON text, and a search iterator's page counts its whole dynamic field. |
| Dimension | 32,768 |
| VarChar; JSON value; array | 65,535 bytes; 64 KiB; 4,096 elements |
| Name | 255 bytes |
| Fields; shards at creation | 64; 256 |
| Metadata of all collections | 128 MiB |
| Filter | 16 MiB and 128 levels; see filters.md |
| Arrival of a request body | 60 s. Over gRPC, this applies only to a message above 16 KiB. |
| Request memory per proxy (`--max-request-memory-bytes`) | 512 MiB, of which the last eighth is kept for small requests |
| Unread responses above 16 KiB, per proxy | The request memory, and at least 512 MiB, but at most a fifth of the proxy's memory. The last eighth is kept for small responses. |
| Results above 256 KiB in progress, per proxy | With their three copies, a third of the proxy's memory, and at most 4 GiB. Further ones wait until their deadline. |
| Reads in progress per proxy (`--max-concurrent-reads`) | 32,768, including those that wait. A large read counts once more for each 32 KiB that it may send or return. A collection gets at most 3/4 of what the others leave. |
| Writes in progress per proxy (`--max-write-bytes`) | 256 MiB |
| Duration of a read without a client timeout | 30 s |
| Retries of a read that no replica accepts | 10 s |

Requests beyond the per-proxy limits are refused with `UNAVAILABLE`, without an effect. If the rows before the offset, or unselected dynamic keys, exceed
100 MiB on a query node, the read runs in parts. Each part has its own view, so it can see part of a concurrent write.

A request reserves two to three times its size before its body is read, and then the memory of its defaults and its parsed filter. Garbage and network buffers come on top, so give a proxy four times its request memory, plus its
results. The unread response of a write keeps its size of request memory.
