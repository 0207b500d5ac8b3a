# BUG-2211: an applied keyed write was reported as a reuse of its key

**Finder.** An independent tester (a model) of the clients.

**Symptom.** After one of its dynamic keys had become a field, the resend got status 1100 and the advice to use a new key.

**Cause.** It got status 109 without a lookup. The SDK built it again with another request ID, which the first attempt's marker refused.

**Fix.** It is looked up under the earlier schema. If the SDK has already built it again, it gets an unknown outcome. See [the design](../protocol/refused-resends.md).

**Test.** `TestResendAfterACatalogChangeIsNeitherAppliedAgainNorRefused` and `TestOutdatedKeyedPutIsRefusedOnlyIfItsLookupFindsNothing`.

**Cost.** For 5 minutes after a field is added to a collection with a dynamic field, a real reuse of a key gets an unknown outcome instead of status 1100.
