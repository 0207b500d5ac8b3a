# BUG-664: Node's write through a changed alias was dropped

**Finder:** an independent tester (a model) of the clients.

**Symptom.** After `alter_alias`, a Node client sent equal writes to the former target and to the alias. 88 of 3,000 upserts and 43 of 3,000 deletes through the alias were lost.

**Cause.** Both calls had one identifier and millisecond, so the fix of [BUG-124](bug-124-late-and-repeated-writes.md) took one for the resend of the other.

**Fix.** Only a write with an idempotency key is looked for in the former targets.

**Test:** `TestNodeWriteThroughAnAliasAppliesBesideAnEqualOneToItsFormerTarget`.

**Cost.** Node's own resend follows a changed alias again, which is part of BUG-124.
