# JSON for vectors in REST v2

## Problem

A REST request for 1,000 rows of 768 dimensions has 768,000 numbers. The first version already had its own scanner, which
splits `data` from the parameters and builds columns directly, but it converted each number with `strconv`. Beside gRPC,
small requests cost about the same and large ones 7 times the proxy CPU. The profile's top entries after system calls were
`strconv.readFloat`, `strconv.fmtF` and our own byte loops. The worst gap was the large insert.

## Options

All figures come from a host with a load average of 120 to 230, so only differences of 1.5 times or more mean much.

| Per vector component, user CPU of `BenchmarkVector`, one run each | Decode | Encode |
| --- | --- | --- |
| `encoding/json` into or from `[]float32` | 233 ns | 114 ns |
| Own conversion | 34 ns, and 8 ns to find the end of `data` | 32, 40, 49 ns |
| Own conversion, first encoder (branches, two `append` calls) | | 44, 55, 57 ns |

| Proxy CPU per request, three alternating runs | `strconv` (commit 43fb77d) | Own conversion | gRPC |
| --- | --- | --- | --- |
| Insert, 1,000 rows | 81, 117, 84 ms | 39, 43, 43 ms | 11–13 ms |
| Search, 100 vectors | 12.8, 12.5, 11.2 ms | 5.5, 6.4, 5.8 ms | 2.8–3.9 ms |
| Get, 1,000 rows | 64, 71, 71 ms | 49, 41, 47 ms | 8–11 ms |

Insert and search show the gain of decoding, and get that of encoding.

- **Decoding** reads eight digits per step and divides once in float64. Rounding twice is wrong only within a few float64
  units of the midpoint of two float32 values, and those cases go to `strconv`.
- **Encoding** scales the value so that its rounding interval is 1 to 10 units wide. That product is exact in a float64, so
  the shortest decimal is the multiple of ten inside the interval, or else the nearest integer.
- All 361 million positive float32 values from 2^-19 to 2^24, a superset of the encoder's fast path, were checked once to
  parse back exactly. The kept test is a seeded sample and a fuzz target.

## What did not work as expected

I expected about 12 ns from the encoder and got 44 or more. Removing its unpredictable branches gained perhaps a quarter,
with overlapping runs. A large get still costs 4 to 5 times its gRPC form, which is now the worst gap.

Nine fixed digits would be simpler and faster, but return 0.1 as 0.100000001. That was not built.

## One port

`grpc.Server.ServeHTTP` would let one HTTP server do both protocols, but it skips the token check and replaces gRPC's own
transport. The listener instead looks at two bytes with `MSG_PEEK` and hands gRPC the unwrapped TCP connection, so a
request pays nothing for the split. The price is that REST has no HTTP/2.
