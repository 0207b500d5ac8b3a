# BUG-2011: with the Node add-on, a resend applied twice after an added field

**Finder.** An independent tester (a model) of the clients.

**Symptom.** The resend replaced a later write, and succeeded.

**Cause.** A keyed resend got status 109 without a lookup. The SDK built a new gRPC call, to which the add-on gave a new key.

**Fix.** The call is looked up before its refusal, and returns its original result. The add-on is unchanged, so existing copies are covered. See [the design](../protocol/refused-resends.md).

**Test.** `TestResendAfterACatalogChangeIsNeitherAppliedAgainNorRefused`.

**Cost.** Lookups for a refused call.
