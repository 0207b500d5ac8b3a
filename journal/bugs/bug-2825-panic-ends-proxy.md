# BUG-2825: a panic in a gRPC handler ended the proxy

**Finder.** A review (by a model) of the known limits, by reading. Fuzzing has found no input that causes a panic.

**Symptom.** None was seen. An injected panic ends the process with all its calls.

**Cause.** `transport/unary` had no `recover`.

**Fix.** A panic in the decoding or encoding of any call, in the handler of a read, or in the preparation or conversion of an inline search ends that call with `INTERNAL`.
The stack is logged, and the reservation released. A panic in a write or a catalog change still ends the process: recovering would leave its keys queued and its
successors waiting, which is worse than a restart. So does one in the dispatch of an inline search, which shares state with other calls.

**Test.** `TestPanicInAReadEndsOnlyItsCall` and `TestPanicInTheDecodingOrEncodingOfAnyMethodIsAnError`.

**Cost.** A few deferred calls for each request; not measured.
