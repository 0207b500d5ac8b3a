# BUG-103: a late or repeated catalog call undid a later one

**Finder.** Independent testers (models) of the log, of histories and of the clients.

**Symptom.** A delayed, abandoned or repeated drop removed the collection that was created afterwards, with 100 acknowledged rows. A late `alter_alias` undid a newer one.

**Cause.** Catalog calls had no condition, and the proxy repeated them as if they were idempotent.

**Fix.** The conditions are gRPC metadata, which released leaders ignore (`internal/transport/precondition`).

- The leader issues a token, the proxy confirms its caller with a PING, and the call carries the token. The leader records each name's calls, also those that change
  nothing, and refuses a token that precedes the start of an admitted call, or its own term (`callorder.go`). This covers snapshots, undrop and purge too.
- A refusal delays new calls on the name for at most 2 s, so that a loop of loads cannot starve a slow caller.
- A drop carries the ID that the proxy has resolved. The proxy no longer answers a load or an index call from its own copy.
- After an attempt with an unknown outcome, an alias change, rename, alteration or reuse of a dropped name proceeds only if its effect is present or no other call can have intervened.
  Otherwise its outcome is unknown. Across a failover, any swap of the directory counts as such a call.

**Failed attempts.** None. Refusing a token after every admission, whenever that call began, was rejected because n concurrent calls need n rounds.

**Tests.** `callorder_test.go` in the coordinator and `edittoken_test.go` in the proxy; each test fails with the checks disabled. The three cases and their controls pass.

**Cost.** Each call takes one more round trip to the leader and one to the client; see the [measurements](cost-of-fixes.md).

**Stalled REST calls.** REST has no PING. A request that has stalled for 400 ms sends the stall's age with its token, and the leader refuses it if another call on
the name, or its own term, has begun since. The request's first successful call ends that check, because a quick setup makes several.
`TestStalledRESTCatalogCallDoesNotFollowALaterCall` fails without it. A client that still waits gets an error for such a call, and must repeat it.

**Remains.** An SDK's or `seguectl`'s own resend is a new call, and so is a whole REST request that is delayed on a reused connection. Both have the bytes and the timing of
a new call, as in [BUG-112](bug-112-late-rest-writes.md), so no fix exists without the client.
`TestKnownBugWholeRESTDropDelayedOnAReusedConnectionRemovesTheNextCollection` shows the second. A stall under 400 ms is not checked either. The rules need a fixed proxy and leader.
