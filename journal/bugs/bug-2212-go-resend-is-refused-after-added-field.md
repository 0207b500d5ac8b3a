# BUG-2212: an applied row-based Go write was reported with status 109

**Finder.** An independent tester (a model) of the clients.

**Symptom.** The message advised a new client, with which the rows were written again.

**Cause.** `checkOmittedFields` preceded every lookup.

**Fix.** That of BUG-2210. See [the design](../protocol/refused-resends.md).

**Test.** `TestGoPutThatOmitsAnAddedFieldIsLookedUpBeforeItsRefusal`.

**Cost.** Lookups for a refused call.
