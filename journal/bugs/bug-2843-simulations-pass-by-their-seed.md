# BUG-2843: the read queue's simulations passed by their seed

**Finder.** A review of the tests, by a model, which ran them with seeds 1 to 40.

**Symptom.** With 11 of these seeds, answers took up to 3.1 s where 0.6 s is the bound, or retried reads failed.

**Cause and fix.** [Seven faults of the controller](../search/read-admission.md#forty-seeds-and-strong-reads). Most came from proxies that reach different verdicts on one overload. Of seeds 41 to 120, 6 still fail, in four tests.

**The fix replaced the workload.** An independent tester (a model) found that it ran only the workload with strong reads. Without them, seeds 23 and 36 of 1 to 40 fail one test, which is [BUG-2835](bug-2835-overload-misses-its-targets.md).

**Tests.** Each simulation of `readqueue_test.go` runs seeds 1 to 40 with its earlier bounds, [without and with strong reads](../search/read-admission.md#both-workloads-and-split-verdicts). `TestProxyThatRestartsWhileCallsAreSlowRefusesNoRead` had three. `TestRetriesOfTwoReadsWithACommonSlotAreBothRecognized` is new.

**Cost.** One more store for each read, and one more atomic operation for each while a queue has a backlog. The simulations take about 290 CPU seconds (176 with one workload) instead of 10, in parallel.
