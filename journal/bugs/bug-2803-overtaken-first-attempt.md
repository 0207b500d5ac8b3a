# BUG-2803: a resend could overtake its first attempt

**Finder.** A review (by a model) of the documented limits.

**Symptom.** By reading: an insert with automatic keys is stored twice if its connection breaks after a GOAWAY, and the first attempt reaches the owner after the resend's lookup.

**Cause.** A connection revokes tokens only before its first write. Its predecessor can take a token later.

**Fix.** An unkeyed attempt whose connection has sent a GOAWAY gives each of its logs a notice with its content hash, and then sends its PING again. A resend begins after that PING, so its ordinary lookup finds the notice, also on an earlier release. The notice is withdrawn at the delivery, or at once if nothing was logged. Without a GOAWAY, the token precedes the successor and its revocation.

| Rejected, without an implementation | Why |
| --- | --- |
| A check of the hash inside the append | Two attempts with automatic keys usually go to different logs. It also makes equal concurrent inserts conflict. |
| A revocation for each write | Every concurrent write would conflict. |
| A refusal of each write after a GOAWAY | Calls would fail at each renewal. |

**Remains.** A client that has several live connections without a GOAWAY, as with gRPC's round-robin policy. A resend after an equal call was refused on its connection, which equals the application's repetition.

**Test.** `TestResendDoesNotOvertakeAFirstAttemptThatFollowsAGoAway` and `TestAnnouncedAttemptThatIsRefusedDoesNotStopItsResend`, on a real log owner. The overtaking was not reproduced with separate processes.

**Cost.** A call to each log and a PING, only for the writes that are in progress at a GOAWAY.
