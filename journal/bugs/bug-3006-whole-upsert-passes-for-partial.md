# BUG-3006: a whole upsert with the key and rows of a partial one had no effect

**Finder.** An independent tester (a model) of the clients.

**Symptom.** It succeeded, and the dynamic key that it removes was still there.

**Cause.** A partial upsert with every field has the request ID of a whole one. That ID cannot change, since a resend can cross releases.

**Fix.** A keyed partial upsert logs a second marker. A whole upsert that finds it with its own ID reports an unknown outcome, because the marker can also be that of a refused attempt.

**Remains.** The opposite order is acknowledged as a resend, although its values are those that the first call has written. So is a partial upsert that differs only in naming `_default`.

**Test.** `TestWholeUpsertIsNotAcknowledgedAsTheResendOfAPartialOne`.

**Cost.** One more request ID for each keyed partial upsert.
