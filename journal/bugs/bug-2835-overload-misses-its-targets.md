# BUG-2835: the scenario `overload` misses its targets (open)

**Finder.** The project's own benchmark runs.

**Symptom.** In a surge, the admitted p99 was 296 and 2,156 ms against 50, and another collection's p99 rose 4 to 5 times.

**Cause.** In those runs, the surge was only 1.5 times the real capacity, and such a burst waits instead of being refused. [BUG-2843](bug-2843-simulations-pass-by-their-seed.md) made it rarer that one of two proxies misses steep growth. An independent tester (a model) found that it still happens in the simulation without strong reads, with a p99 of 107 and 126 ms. [Four changes of the detection](../search/read-admission.md#both-workloads-and-split-verdicts) each delayed reads of slighter overloads, and none was kept.

**State.** [Six reduced runs on a busy host](../search/read-admission.md#the-benchmark-on-a-shared-host) had an admitted p99 of 57 to 638 ms. The host and the time until the verdict probably explain that. [Three full runs on an idle host](../search/read-admission.md#the-benchmark-on-an-idle-host) had 36 to 40 ms. Two met every target; in the third, the other collection's p99 rose 2.24 times instead of 2.
Verdicts are still not shared among proxies, and a proxy still decodes a request before it refuses it.

**Tests.** `TestKnownBugProxyThatMissesSteepGrowthExceedsTheAdmittedP99`, and the other simulations of `readqueue_test.go`.
