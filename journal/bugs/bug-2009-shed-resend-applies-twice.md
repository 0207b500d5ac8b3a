# BUG-2009: a resend applied twice if the proxy shed it once

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** pymilvus's resend got `UNAVAILABLE` during a bulk insert. Its next attempt undid another client's update and delete.

**Cause.** The lookup exempted the connection's later equal calls at once, although the call could still end with an error that the SDK retries.

**Fix.** `runWriteCall` records the matched hashes only after a success or an unknown outcome. See [the design](../protocol/refused-resends.md).

**Test.** `TestResendThatIsShedAfterItsLookupIsLookedUpAgain`.

**Cost.** None.
