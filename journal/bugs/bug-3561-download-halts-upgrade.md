# BUG-3561: a long first download halted an upgrade

**Finder.** The developer (a model) of [the bounds of a rollout](../control/rollout-waits.md), as a risk of that change. No release has it.

**Symptom.** `upgrade run` halted on a query node with an empty cache, which downloaded its replicas for over 90 s.

**Cause.** Only growing memory counted as progress, and a download goes to the disk.

**Fix.** A query node that is not ready reports a count of its downloaded, verified and copied bytes and of its replayed batches. A new maximum restarts the timeout.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does it reach `seguectl`? | In `RequestCounts`, which an earlier leader copies with its unknown fields | A field of the status: the leader of the canary stage lacks it. |
| What counts? | Three attempts of the first load, and the replay up to the first read index | All traffic of the cache: a failing load, or the flushes of a replica that never serves, would look like progress for ever. |
| A node that cannot report it, as in a rollback to 0.7.0 | Ten times the timeout, if it has replicas and no fault | No bound: a canary that never loads would hang the run again. |

**Test.** `TestNodeThatDownloadsWithoutMoreMemoryExceedsTheStartTimeout`, `TestNodeWhoseLoadStopsOrRepeatsHaltsTheUpgrade`, `TestNodeOfAnEarlierReleaseHasMoreTimeToLoad`,
`TestNodeReportsItsDownloadsAndItsReplayUntilItIsReady`, `TestLoadThatKeepsFailingStopsCountingAsProgress`.

On processes, a canary under a leader of 0.7.0 downloaded for 39 s at 2 MiB/s, with `--start-timeout=20s`. Without the fix the run halted after 22 s. With it, and without the tenfold timeout, it passed once and halted once:
a part counts only when it is complete, and all parts share the link. A node downloads up to 32 parts of 4 MiB at a time, so the default of 90 s needs about 1.5 MiB/s. Counting single bytes was rejected, since parts that keep timing out would then be progress.

**Cost.** One atomic addition per downloaded part. Under a leader of d58eb88 or cb30d00, a query node that never becomes ready halts the run after 15 minutes instead of 90 s.
