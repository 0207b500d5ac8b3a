# BUG-762: an import's resend undid an update and a delete

**Finder.** An independent tester (a model) of the clients and connectors.

**Symptom.** An upsert of `seguectl import` was applied, and its connection broke. The resend restored a row that an application had deleted meanwhile, and replaced an updated one, in 6 of 6 runs. a3fa6a5 has the bug too.

**Cause.** The import took an upsert for idempotent.

**Fix.** Each request has a random idempotency key, which its resends keep.

**Test.** `TestEachRequestOfAnImportKeepsItsOwnIdempotencyKeyInAResend`.

**Cost.** The proxy computes a SHA-256 of each request; not measured.

**Limit.** A log may forget a key after 5 minutes, so a resend under a longer `--retry-timeout` can apply again.
