# BUG-2012: a resend followed its alias if the former collection had gained a field

**Finder.** An independent tester (a model) of the clients.

**Symptom.** The resend was applied to the alias's next collection.

**Cause.** A dynamic key of the rows had become a field of the former target. The rows were invalid there, and the lookup took that for absence.

**Fix.** Each former target is examined under its earlier schemas too. See [the design](../protocol/refused-resends.md).

**Test.** `TestResendAfterACatalogChangeIsNeitherAppliedAgainNorRefused`.

**Cost.** For 5 minutes after a former target has gained a field, one more lookup for each write under that name.
