# BUG-875: a partly applied delete said "no row was written"

**Finder.** An independent tester (a model) gave the lead, and a developer (a model) examined it.

**Symptom.** A delete by filter whose second page was refused returned `outcome unknown: the delete failed after 100000 rows, in its next page: unavailable: no row was written: ...`. The status was right. It was reproduced in a unit test only.

**Cause.** The message included the whole refusal of the page.

**Fix.** It omits that phrase.

**Test.** `TestPartialDeleteDoesNotClaimThatNoRowWasWritten`, which fails without the fix.

**Cost.** One string replacement per failed delete.
