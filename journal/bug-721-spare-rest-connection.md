# BUG-721: the first REST write on a spare connection can be refused

**Finder.** A developer (a model), in a run of `verify`.

**State.** Open. It is the cost of the fix of [BUG-112](bug-112-late-rest-writes.md).

**Symptom.** Under heavy load, one insert of 68 ms got an unknown outcome, and one in another run "conflicting write since the token". Neither was traced, but the test below shows such a refusal.
`verify --outage 60s --seed 9150` failed on 5bf0f98 with the same error, for one upsert of 3 ms among 3,790 writes.

**Cause.** An HTTP client can open a connection and use it later. The proxy takes 400 ms between the accept and the headers for a stall, and refuses the write if its keys have been written since the accept.

**Why the proxy cannot accept it.** The proxy receives the same bytes at the same times from a client that has timed out, if a relay holds its request after the connection. Accepting that request would undo the client's
next write. A refusal loses nothing.

**Not tried.** Closing a silent connection after 400 ms would fail clients that connect in advance, also without a conflict. A redirect would show that the client waits, and would help Go, Node and `requests`; curl and Java follow none by default.

**Test.** `TestKnownBugFirstRESTWriteOnASpareConnectionIsRefused`.
