# BUG-2830: calls without a valid credential took all request memory

**Finder.** A review (by a model) of the known limits, by reading. An independent tester (a model) of the release 0.6.0 then showed it on a cluster.

**Symptom.** 1,253 `Connect` calls with `nobody:wrong` announced their sizes in 250 KB. Writes and gRPC calls with a token then failed.

**Cause.** A call with a login was admitted by its length prefix, and its password was checked when the message was complete.

**Fix.** The password is verified first. Until then the call has no reservation, and its received bytes count against a budget of their own. See [the design](../protocol/failed-logins.md).

**Test.** `verification_test.go`, `TestWrongPasswordIsRefusedBeforeItsMessageArrives` and `TestFailedLoginsReadTheBucketAtABoundedRate`.

**Cost.** A user's first calls on a proxy get `UNAVAILABLE`, and are repeated, if more than 24 MiB of them arrive on one connection during the check.
