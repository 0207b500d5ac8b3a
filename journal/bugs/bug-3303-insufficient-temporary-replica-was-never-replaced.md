# BUG-3303: an insufficient temporary replica was never replaced

**Finder.** The run with 250 million rows.

**Symptom.** A temporary replica went to a node that then lost its cores. The permit waited for it, although most nodes were idle.

**Cause.** `findCopyTarget` returned no target for a shard that had a temporary replica.

**Fix.** The shard gets a second one if the node of the first has at most half of its cores or is predicted to be saturated, or if a trial has failed while the first served. It gets no third.
A node whose lost time is in no counter, as under SIGSTOP, is replaced only after it has loaded the replica.

**Test.** `TestInsufficientCopyGetsOneSuccessor` and `TestCopyOnANodeThatWouldBeSaturatedGetsASuccessor`. The fix has not run at full size.

**Cost.** One more replica of the shard until the restart ends.
