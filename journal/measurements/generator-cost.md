# The cost of the load generator

**Problem.** `bench` took 220 to 240 CPU µs per search in `headline`, or 3 cores in a burst, which the servers then lack. On separate machines it limits the rate.

**Profile**, of 215 µs at 2,250 searches/s: grpc-go's calls 52, its writer goroutine 42, its reader 20, the writes 21, the checks 10, the queries 10, and the runtime 25.

**Decision.** `internal/dev/loadclient` replaces grpc-go in `bench`. A caller writes its own request, and is woken once for its response. The traffic stays the same: all calls share the same 16 connections, with the same header fields
and a `grpc-timeout` each, and a refused stream is repeated once. Only the user agent and the receive windows differ. `verify` and the tests of the SDKs keep their real clients, so those still cover a drain.

Both generators ran at the same time against one cluster, on a busy host:

| CPU µs per search of `bench` | grpc-go | Own client |
| --- | --- | --- |
| 4,500 searches/s and 12,500 written rows/s each, three runs | 184, 254, 251 | 134, 200, 192 |
| 512 closed-loop clients each, one run | 98 | 72 |

This is no gain of the servers. Compare releases with one `segue-dev`, and `--bin-dir`.

The guess was a half. In a later profile, 69 of 224 µs were the runtime's wakeups, 22 the write to the socket, and 20 Protobuf. Sending several requests at once would save most of the first two, but would change the arrivals.

The closed-loop run also had 174,309 violations. Its two generators had started in the same millisecond, and so wrote different rows to one collection. The name now has nanoseconds.

## Removed

With this client, `overload` had stalls of 70 to 176 ms in many seconds, while the echo took 3 ms ([the runs](../search/read-admission.md)). One pair of shortened runs against the same servers showed them with it, in 6 of 28 seconds, and in
none with grpc-go. Their cause is not known, so a defect of the servers that only this client reveals is not excluded. `bench` uses grpc-go again, as the Go SDK does; the client is in cd901a8c.
