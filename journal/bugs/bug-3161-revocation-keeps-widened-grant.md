# BUG-3161: a revocation kept the grant that 0.6.0 had widened

**Finder.** An independent tester (a model) of the fix of BUG-2101. No release has the bug.

**Symptom.** 0.6.0 had stored a `Global` grant on one collection as one on `*`. After the upgrade, a script repeated the grant and then revoked it. Both calls succeeded, and the user kept every privilege.

**Cause.** The repetition added a grant on the named collection. The revocation removed that one, and a revocation that removes a grant was never refused.

**Fix.** A `Global` revocation that names a collection is refused while the role has the privilege on `*`. Removing that grant too would be wrong if it was made on purpose, and the two look equal.
A mark in new grants would tell them apart, but 0.6.0 compares whole grants, and could not revoke a marked one.

**Test.** `TestGlobalRevocationIsRefusedWhileItsWidenedGrantRemains`.

**Cost.** To revoke only the narrow one of two such grants, a client must use the type `Collection`.
