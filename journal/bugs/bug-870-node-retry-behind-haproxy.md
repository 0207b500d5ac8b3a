# BUG-870: a retried Node write hangs behind HAProxy

**Finder.** An independent tester (a model) of the client libraries.

**Symptom.** After a restart of HAProxy 2.6 in HTTP mode, the `insert` or `upsert` of 6 of 7 Node clients never completed, although the write had succeeded.

**Cause.** A retry of the Node SDK sends no END_STREAM, so the server followed the trailers with RST_STREAM(NO_ERROR). HAProxy forwards that as CANCEL, and grpc-js then waits forever.

**Fix.** If the request's message is complete, the client has 5 s to end the stream before the reset. Such a stream holds only a timer, and no drain or renewal waits for it.
Beyond 1,024 of them on a connection, and for a request that is refused during its upload, the reset is immediate.

**Test.** `TestStreamThatTheClientEndsAfterTheResponseIsNotReset` and `TestHalfClosedStreamDoesNotDelayTheShutdown`; both fail without the fix.
In the tester's script, 0 of 8 clients hung over three restarts of HAProxy, one killed proxy and one planned restart.

**Cost.** One timer for each such call, and one map lookup for each reset.
