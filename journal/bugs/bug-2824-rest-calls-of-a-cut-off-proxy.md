# BUG-2824: REST calls to a proxy that was cut off waited up to 30 s

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** A search at the start of a partition took 29 s, and later calls 10 s.

**Cause.** An isolated proxy closed only its gRPC connections.

**Fix.** From then until the isolation ends, a REST call is cancelled once it has run for 5 s, and each response closes its connection. A read gets status 503. A write gets that only if the write path knows that it had no effect, and otherwise an unknown outcome.
Refusing every call at once would also fail those that succeed in a short outage of both etcd and the log owners, which isolates every proxy.

**Tests.** `TestRESTCallEndsOnlyInALastingIsolation`, `TestIsolationMakesAReadUnavailableAndTheOutcomeOfAWriteUnknown`, and `cut_off_proxy_leaves_rest_calls_hanging` in test/knownbugs, whose slowest call now takes 5.3 s.

**Cost.** A context and a timer per REST call: 280 bytes in 5 allocations, and 2 µs on a busy host. In an isolation, no REST call can take longer than 5 s.
