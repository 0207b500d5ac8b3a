# BUG-757: with TLS, a stalled REST write undid a later write

**Finder.** An independent tester (a model) of the fix of [BUG-112](bug-112-late-rest-writes.md).

**Symptom.** On a reused TLS connection, a request whose last bytes came 1.2 s late replaced a newer row in 12 of 12 cases.

**Cause.** The first byte's time was taken above TLS, which returns only whole records.

**Fix.** It is taken at the socket, and reset at the end of the previous body. A reset when the connection became idle failed: the next bytes could precede it.

**Test.** `TestStallWithinATLSRecordOfALaterRequestIsDetected`.

**Cost.** One atomic load per read of a socket.

**Remains, as part of BUG-112.** The tester also delayed a body by several gaps of 300 ms, which count as no stall. Counting the whole upload was not tried: it would refuse
every slow upload that has one frequently written key.
