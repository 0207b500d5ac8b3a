# BUG-874: the leader hands over to a standby whose node certificate has expired

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** With every node certificate expired, SIGTERM to the leader stops flushes and snapshots, and `status` shows `serving false`. Searches and writes continue.

**Cause.** The leader probes the standby on an open connection, which survives the expiry. No node can open a new one. The standby resigns after about 20 s, and the first leader then cannot connect to the nodes either.

**Not fixed, and no fix was attempted.** The standby would have to report the expiry as a fault. Every node logs the expiry (BUG-871).

**Test.** `standby_with_expired_certificate_takes_over` in `test/knownbugs`, an expected failure.
