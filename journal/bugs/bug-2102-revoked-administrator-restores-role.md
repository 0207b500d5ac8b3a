# BUG-2102: a revoked administrator granted itself the role again

**Finder.** An independent tester (a model) of the release 0.6.0.

**Symptom.** Within 2 s of the revocation, `grant_role` through another proxy succeeded, in 4 of 4 rounds.

**Cause.** The caller was checked against the proxy's cached record, and the change was applied to the current one.

**Fix.** Each attempt of the swap checks the caller's password and privilege against the record that it replaces. See [the design](../protocol/access-record-history.md).

**Test.** `TestRevokedAdministratorChangesNothingThroughAnOutdatedProxy`. On a cluster: 0 of 4 rounds.

**Cost.** A user's change builds the permissions of all roles once more.
