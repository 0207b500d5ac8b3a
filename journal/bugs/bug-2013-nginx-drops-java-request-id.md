# BUG-2013: behind nginx, Java's `clientRequestId` never arrived

**Finder.** An independent tester (a model) of the clients.

**Symptom.** A resent insert stored 2 rows.

**Cause.** The SDK spells the header `client_request_id`, and nginx drops headers with underscores by default.

**Fix.** The guide names `underscores_in_headers on;`. No server can fix it: the call that arrives equals a valid one without a key.

**Test.** None in the project, whose tests have no nginx. With nginx and the Java SDK, a script stored one row with that directive, and still applied the resend twice without it.

**Cost.** None.
