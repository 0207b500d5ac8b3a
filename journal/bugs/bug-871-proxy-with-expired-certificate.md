# BUG-871: a rolling restart disconnects a proxy whose node certificate has expired

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After the coordinators' restart, every log and query node got its permit. The proxy then failed its calls, kept `/readyz` at 200, and logged nothing.

**Cause.** The permit rules used only the proxies that report to the current leader. etcd alone kept a proxy ready. The stream to the leader waited for a connection without a timeout, so no error appeared.

**Fix.**

- Every node warns of its expired certificate, and logs the connection error after 10 s without a connection to the leader.
- A registered proxy that has not reported in this term blocks the permits of log nodes and of serving query nodes. A dead one does so until its lease of 6 s ends and the leader lists the nodes again.
- A proxy is not ready if its certificate has expired, it lacks a connection to a log or query node, and another proxy presents a valid certificate. That rule cannot apply to all proxies at once.

**Failed attempt.** The age of the name cache, as the sign of a lost log node, left the proxy ready in the test below. The probes of the log nodes replace it.

**Test.** `TestUnreportedProxyBlocksPermitsOnlyWhileItIsRegistered` and `proxy_with_expired_certificate_stays_ready` in `test/knownbugs` fail without the fix.
`TestExpiredCertificateIsLoggedAndIsAFaultOnlyBesideAValidProxy` covers the new check. The tester's script has 0 failures in 11,878 calls, instead of 9 or 10.

**Cost.** A running proxy that never reaches the leader stops a rolling restart until it is repaired or killed; `status` names it. With node TLS, each node reads its key pair every 2 s.
A proxy with an expired one also lists the nodes and makes a handshake with the other proxies at that interval.
