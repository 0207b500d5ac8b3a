# BUG-406: REST answered "no effect" after it had created the collection

**Finder.** An independent tester (a model) of earlier leads.

**Symptom and cause.** `collections/create` passed on the `UNAVAILABLE` of its index step as status 503. So did its load, a later index of `indexes/create`, and any catalog call whose
change was stored but not confirmed.

**Fix.** All of those answer code 10001. The proxy counts a call as possibly stored once it has sent it with a token.

**Tests.** `TestCallWithAnEffectDoesNotReturnStatus503` and `TestFailureIsUnconfirmedOnlyAfterAnAttemptWithAToken`; both fail without the fix. The case and its control pass.

No attempt failed, and the fix has no cost. **Remains:** a released leader issues no token, so its own `UNAVAILABLE` after a stored change still gives 503.
