# BUG-721: the first REST write on a spare connection was refused

The fix of [BUG-112](bug-112-late-rest-writes.md) caused it; no release had it.

**Finder.** A developer (a model), in a run of `verify`.

**Symptom.** Under heavy load, one insert of 68 ms got an unknown outcome, and one in another run "conflicting write since the token". `verify --outage 60s --seed 9150` failed on 5bf0f98 with the same error,
for one upsert of 3 ms among 3,790 writes. None was traced, but the tests below show both errors.

**Cause.** An HTTP client can open a connection and use it later. The proxy takes 400 ms between the accept and the headers for a stall, and refused the write if its keys had been written since the accept.
If only some of its logs had a conflict, the others accepted their rows. An `OPTIONS *` request, which bypasses the handler, did not count as the connection's first.

**Fix.** Such a write or catalog call gets a 307 redirect to its own URL, which only a client that still waits follows. A stalled write to several logs first makes a dry run in each, which finds
its conflicts and reserves its keys, so a redirect follows no logged row. Any response ends the first request.

| Client, through a relay with a spare connection | Result |
| --- | --- |
| Go's `net/http` (without the relay), `requests`, aiohttp, Node's `fetch`, Java's `HttpURLConnection` | The write succeeds. |
| httpx, curl, Java's `HttpClient` | It succeeds with `follow_redirects`, `-L` or `Redirect.NORMAL`. By default they return the 307, whose body has the refusal. |
| Python's `urllib` | It raises `HTTPError` for the 307. |

**Rejected.** Closing a silent connection, or a redirect without a conflict, would fail calls that succeed now. After a partial write, a redirect with a generated idempotency key could end in a refusal, although rows are visible.

**Tests.** `TestFirstRESTCallOnASpareConnectionFollowsTheCallsSinceItsAccept`, `TestStalledRESTWriteWithAConflictInOneLogWritesToNoLog`, `TestWriteThatFollowsTheReservationOfAStalledRESTWriteWaitsForIt` and
`TestIdleTimeAfterAnOptionsRequestIsNoStall` fail without the fix.

**Cost.** A stalled write to several logs sends its rows to the owners twice. A client that follows no redirect gets 307 where it got 503.

**Remains.** That client's write is still refused (`TestKnownBugFirstRESTWriteOnASpareConnectionNeedsARedirect`). The proxy receives the same bytes at the same times from a client that has timed out, if a relay
holds its request after the connection, and accepting that request would undo the client's next write. By the code, the outcome is still unknown if a conflict follows the dry run, as at a takeover,
if it is in a later page of a delete by filter, or if the owner runs a3fa6a5, which answers no dry run.
