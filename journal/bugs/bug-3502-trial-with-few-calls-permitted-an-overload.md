# BUG-3502: a trial with 6 to 9 calls permitted an overload

**Finder.** An independent tester (a model) of the operator's tools. It was never released.

**Symptom.** Two query nodes with one core each spent 1.2 to 1.3 cores on 8 searches per second. 6 of 22 requests got a permit, after which 18 to 25% of the searches failed.

**Cause.** A window counts only finished calls, so it misses a backlog of one or two. With searches of 150 to 200 ms, that is half of its time. The prediction was consulted only for scans above 250 ms.

**Fix.** The prediction also decides for scans above 20 ms. The tester's script then got no permit in 8 requests.

**Test.** The case "a window has few scans" of the test in `conclusive_trial_test.go`. Its case "scans are short" had 100 ms, which asserted the bug, and now has 10 ms.

**Cost.** Such a node can wait for a prediction that is too pessimistic.
