# BUG-2106: Java's `revokePrivilege` with `dbName` succeeded without an effect

**Finder.** An independent tester (a model) of the clients.

**Symptom.** The user could still query the collection 4 s later.

**Cause.** `RBACService.revokePrivilege` of Java 2.6.13 never sends the field. The revocation found no grant in the client's database, and succeeded like a repeated call.

**Fix.** Such a call of the Java SDK is refused if it removes nothing and another database has the grant. Other SDKs send what the application has named, so their
repeated calls still succeed. If the client's own database has the equal grant too, that one is revoked: the request equals a valid one.

**Test.** `TestJavaRevocationThatMissesItsDatabaseIsRefused`.

**Cost.** A Java client's repeated revocation is refused while another database has the equal grant.
