# BUG-831: one timeout of etcd ended `snapshot restore`

**Finder.** A developer (a model) confirmed it in a package test.

**Symptom.** The restore of a snapshot in an old format failed with `DEADLINE_EXCEEDED` before the caller's deadline. `seguectl` retries only `UNAVAILABLE`.

**Cause.** Such a restore lists the nodes in etcd. The timeout of that request was reported as the caller's own.

**Fix.** A restore or creation reports any inner timeout as `UNAVAILABLE` while its caller still waits.

**Test.** `TestRestoreIsRetriableAfterATimeoutOfEtcd`.

**Cost.** In a long outage, the command fails only after its retry timeout.
