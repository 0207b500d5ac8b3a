# BUG-876: a REST create returned code 1100 after it had created the collection

**Finder.** An independent tester (a model) gave the lead, and a developer (a model) examined it.

**Symptom.** With a damaged directory, or an unknown metric in `indexParams`, `collections/create` returned `1100 the collection was created, but not ...`, and the collection existed.

**Cause.** A failed later step became an unknown outcome only if it was `ErrUnavailable`.

**Fix.** Every failure after a step with an effect has code 10001, also in `indexes/create`. The message keeps the cause.

**Test.** `TestCallWithAnEffectDoesNotReturnCode1100`, which fails without the fix. On a standalone node, the unknown metric gave 1100 before and 10001 after.

**Cost.** A client that repeats every 10001 also repeats a creation with an invalid index, which fails again.
