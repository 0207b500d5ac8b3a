# BUG-2023: a multipart chunk replaced a fence on MinIO pools

**Finder.** An independent tester (a model) of real stores and services.

**Symptom.** After the addition of a second pool, a paused owner's upload overwrote its successor's fence.

**Cause.** MinIO evaluates the condition in one pool. The probe lacked that order of requests, and ran only once.

**Fix.** **Partly fixed.** The probe has the order of a takeover, and expires with each outage of the store. An upload reads its key before it completes. Log nodes repeat the race of creations, and exit on an unsafe store. A takeover between the store's change and that exit can still damage a log. See [the decision](../log/unsafe-store.md).

**Test.** `TestMultipartUploadsAreUnusedIfTheirConditionOverlooksAPut`, `TestProbeOfMultipartUploadsExpiresWithAnOutage`, `TestRunningNodeStopsWhenTheStoreBecomesUnsafe`; `TestKnownBugStoreThatChangesUnnoticedReplacesAFence`.

**Cost.** One GET for each chunk of 16 MiB or more. 96 small PUTs per log node every 5 minutes, and after an outage. 0.7.0 had 15 minutes, and had raised the test's bound from 6 to 16 minutes with it; an independent tester (a model) judged the earlier bound right, and both are restored. Writes stop on such a store.

**The finder's script.** It required the cluster to keep serving on two pools, and so rejects this refusal. An independent tester (a model) of the fixes confirmed that, and wrote one that accepts a refusal and then runs `check`. It fails on 0.6.0 and passes now, in one run each.
That tester also saw one log node still use multipart uploads about 150 s after MinIO had gained its second pool.
