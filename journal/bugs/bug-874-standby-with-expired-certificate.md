# BUG-874: the leader hands over to a standby whose node certificate has expired

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** With every node certificate expired, SIGTERM to the leader stops flushes and snapshots, and `status` shows `serving false`. Searches and writes continue.

**Cause.** The leader probes the standby on an open connection, which survives the expiry. No node can open a new one. The standby resigns after about 20 s, and the first leader then cannot connect to the nodes either.

**Fix.** Each probe of a standby also makes a TLS handshake. A standby that presents an expired certificate gets no handover. It can still win the election after the leader's crash.

**Regression.** The planner of drains still counted that standby, so the leader granted and revoked its own permit 46 times per second, as another independent tester (a model) found. It no longer counts.

**Test.** `standby_with_expired_certificate_takes_over` in `test/knownbugs`.

**Cost.** With node TLS, one handshake per standby and probe. The leader's planned stop waits for the renewal.
