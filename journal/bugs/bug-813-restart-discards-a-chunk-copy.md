# BUG-813: a planned restart discarded the only copy of a chunk that `repair` had found missing

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The plan of `repair` said that the chunk's rows are saved from the owner's memory. `status` had no damage, and after the owner's planned restart, `repair --yes` lost them. a3fa6a5 has it too.

**Cause.** The owner forgot what a plan had found. By reading, the tester also found that a restored chunk lacked its request IDs, so the next owner would apply a resend again.

**Fix.** A second after a plan, the owner stores such chunks again. A replacement keeps its request IDs.

**Test.** `TestChunkThatARepairPlanFindsMissingIsStoredAgainWithItsRequestIDs`.

**Cost.** None.
