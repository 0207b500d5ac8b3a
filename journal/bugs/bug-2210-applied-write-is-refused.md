# BUG-2210: an applied write was reported as refused

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** After a rename, a release or a partition's drop, the resend of an applied write got status 100, 101 or 200.

**Cause.** Those checks preceded every lookup.

**Fix.** `runWriteCall` looks for the first attempt before it returns such a status. See [the design](../protocol/refused-resends.md).

**Test.** `TestResendAfterACatalogChangeIsNeitherAppliedAgainNorRefused`, `TestKeyedResendIsFoundUnderANameThatWasLostBeforeTheProxyStarted` and `TestKeyedAttemptInTransitIsNotLoggedAfterALookupWithARevocation`.

**Cost.** Lookups for a refused call, and a revocation of tokens if it has a key. A write to an unknown name reads the directory and `name-history` once for each revision of the names, and gets `UNAVAILABLE` if that fails.
