# BUG-980: a client that closes right after a write makes an equal write fail

**Finder.** An independent review (a model) of the tests of [BUG-111](bug-111-unkeyed-resends.md), whose fix caused it.

**Symptom.** An equal write without a key is refused once on each new connection, for up to 10 minutes. It writes nothing.

**Cause.** The client closes before it has answered the PING that follows its response, so the proxy logs no delivery notice.

**Open, with no server fix.** A path that is cut before the response gives the same frames, followed by the SDK's resend. BUG-111's entry has the capture.

**Test.** `closed_client_makes_equal_delete_fail` is an expected failure. It depends on a race, so it is not strict.
