# BUG-401: a stored rename could not be repeated

**Finder.** Independent testers (models) of the clients, of the log and of histories.

**Symptom.** The resend of a stored rename reported a missing collection, and never ran the missing barrier.

**Cause.** The proxy resolved only the old name.

**Fix.** A rename stores both names in the attribute `milvus.last_rename`, which released nodes ignore. If the old name is free and the collection with the new name has that value,
the call goes to the leader as a repetition.

**Failed attempts.** None. Clearing the attribute after a success was rejected: the response can be lost after that, and the resend would fail as before.

**Test.** `TestConcurrentAndRepeatedCatalogCalls`. The case, its `crash` variant and its control pass.

**Cost.** A deliberate second call of a collection's last rename succeeds, like a second creation or drop. Nothing remains.
