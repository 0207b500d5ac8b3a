# BUG-2014: a resent drop removed a partition that was created since

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** The response to a drop of an absent partition was lost. Its resend removed 100 of 100 rows that another client had written meanwhile.

**Cause.** The leader did not record an alteration, creation, undrop or snapshot call that changed nothing. The proxy answered some itself.

**Fix.** [The leader records calls that change nothing](../control/unchanged-calls.md), and the proxy no longer decides that from its own record.

**Tests.** `TestResendOfACallThatChangedNothingDoesNotUndoALaterChange`, `TestLeaderDecidesWhetherACollectionHasAPartitionOrATTL`.
