# BUG-2013: behind nginx, Java's `clientRequestId` never arrived

**Finder.** An independent tester (a model) of the clients.

**Symptom.** A resent insert stored 2 rows.

**Cause.** The SDK spells the header `client_request_id`, and nginx drops headers with underscores by default.

**Fix.** The guide names `underscores_in_headers on;`. No server can fix it: the call that arrives equals a valid one without a key.

**Test.** `test_resent_java_insert_applies_once_only_with_the_documented_directive` reads the directive from the guide, and runs the Java SDK through nginx. It requires one row with it, and two without it. CI unpacks Debian's nginx.

**Cost.** None.
