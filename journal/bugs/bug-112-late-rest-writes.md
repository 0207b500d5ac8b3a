# BUG-112: a late REST write undid its client's next write

**Finder.** An independent tester (a model) of the documented limits.

**Symptom.** A relay held a request beyond the client's timeout. It then undid 120 of 120 later writes, and 70 of 120 when its FIN followed at once.

**Cause.** HTTP/1 has no PING. The proxy took a current token, and counted the caller as waiting unless the HTTP server had already read its FIN.

**Fix.** After each token, the proxy asks the socket whether a FIN has arrived; catalog calls share that check. A request that stalls for 400 ms, between the accept or its first byte and its
last header, or within its body, takes the token of the stall's start from a history in the owner. It never renews that token, so a conflict is a 503.

**Rejected.** Waiting for a FIN only moves the threshold. A token from the connection's previous response would refuse every write of a key that another pooled connection has
written meanwhile, and every first write after a change of owner.

**Tests.** `TestStalledRESTWriteDoesNotUndoALaterWrite` and `TestRESTCallerIsNotConfirmedOnceItsFINHasArrived` fail without their checks.

**Cost.** One system call per REST write. A stalled request whose client still waits gets 503 if its keys were written, its tokens revoked, or its log moved meanwhile.

**Remaining.** If the FIN is late too: a whole request that is delayed on a reused connection, or together with its connection, has the bytes and the timing of a new one, so no fix
exists without the client. Stalls under 400 ms and stalled catalog calls are not checked. `TestKnownBugWholeRESTRequestDelayedOnAReusedConnectionUndoesALaterWrite` shows the first.

**Proof for the whole request.** In execution 1, a client sends A on an idle connection, times out, and writes B on another. The network delivers A after B, and the FIN after the response to A. In execution 2,
the client writes B, then sends A on the idle connection, and waits. The servers receive the same bytes at the same times. The row must end as B in 1, and as A in 2. A refusal in 2 would refuse every write on a
reused connection, and the same pair exists for a new connection that is delayed with its request. An exchange with the client would tell them apart, but HTTP/1 obliges a client to none. This proof does not cover stalls that the proxy can observe.

**A redirect closes none of this.** It is such an exchange, but curl, httpx, `urllib` and Java's `HttpClient` follow none by default, and execution 2 is their ordinary use. `User-Agent` does not
show whether a client follows one, since that is a setting. A slow upload would be as slow after each redirect.

**A false stall** is [BUG-721](bug-721-spare-rest-connection.md).
