# BUG-759: a prompt REST write was refused after an unread body

**Finder.** An independent tester (a model) of the fix of [BUG-757](bug-757-stall-within-tls-record.md).

**Symptom.** After a 404, a 401 or a refusal on a keep-alive connection, the next write got 503 if its key had been written while the connection was idle.

**Cause.** The time of the first byte was reset at the end of a body. Without a read of the body, the next request counted as stalled since the previous one.

**Fix.** Each write of a response resets it. Go's HTTP server discards an unread body before it writes the response, or closes the connection.

**Test.** `TestIdleTimeAfterAnUnreadBodyIsNoStall`.

**Cost.** One atomic store per write to a REST connection. The bytes of a pipelined request that precede the previous response do not start a stall.
