# BUG-3501: clients' deadlines hid an overload from a permit's trial

**Finder.** An independent tester (a model) of the operator's tools. It was a regression of the second fix of [BUG-3301](bug-3301-unloadable-collection-failed-the-trial.md), and never released.

**Symptom.** Two query nodes ran at 65%, under searches of 50 ms with a deadline of 150 ms. One got its permit after 1.4 s, and then 80 to 100% of the searches failed.

**Cause.** That fix dropped an abandoned call from all counters, so a peer that finished no call before its deadline had an execution share of 0.13. The wrong guess was that such a peer still shows in the waits.

**Fix.** An abandoned call is not missed, but its wait and its execution time count, and the node reports both with the cancellation. For an earlier node, which reports neither, the call's duration counts as execution time.
Counting it as missed is BUG-3301 again: a deadline that no node can meet then blocks an idle node's permit.

**Test.** `TestTimesOfAnAbandonedCallCount`.

**Cost.** None. Beside an earlier node, an abandoned strong read still counts as a wait for the log.

**A wrong guess.** A third of the searches still failed while the node waited, and the repeated trials were suspected. Returning reads earlier near their deadline changed little, and was removed.
Four simultaneous runs then showed the same failures on 0.7.0, and before the signal: the shared host was saturated.
