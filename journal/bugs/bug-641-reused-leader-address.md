# BUG-641: catalog calls failed when another role reused the leader's address

**Finder.** An independent tester (a model) of client histories.

**Symptom.** After the leader crashed and a data node started at its address, catalog calls failed with `unknown service`, which no SDK retries.

**Cause.** gRPC answers `UNIMPLEMENTED` for a service that is not registered, and callers take that for an earlier release.

**Fix.** A node answers `UNAVAILABLE` for a method that its binary knows and its role does not serve. Released nodes keep the fault.

**Test.** `TestMethodOfAnotherRoleIsUnavailable`.
