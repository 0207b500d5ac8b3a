# BUG-613: a REST drop that timed out reported "no effect"

**Finder.** An independent tester (a model) of the clients.

**Symptom and cause.** 20 of 24 drops with status 503 had dropped their collection, because the proxy took the timeout of a sent call for a refusal.

**Fix.** That of [BUG-406](bug-406-rest-no-effect.md), with the same tests. A catalog call whose timeout interrupts it answers code 10001, also without a token. The case and its control pass.

No attempt failed, and the fix has no cost.
