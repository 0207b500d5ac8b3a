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
