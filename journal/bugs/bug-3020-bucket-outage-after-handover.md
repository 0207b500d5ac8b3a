# BUG-3020: a bucket outage just after a log's handover stopped its reads

**Finder.** An independent tester (a model) of the core.

**Symptom.** The outage began at the successor's second or third PUT. Every search of that log failed until it ended.

**Cause.** `term.run` ended the predecessor's lease before the successor had a confirmed ownership key and its entry in `~log-owners`. Both need the bucket, so neither node could state a read index.

**Fix.** The successor gets both before it states the end or stops its predecessor. The rules for acknowledgements are unchanged.

1. It takes the key's value from before its fence as confirmed, since the fence's validation is a later probe.
2. Its own write of the key returns the replaced value. If that was confirmed, no other owner has written in between, and the new value is confirmed too.
3. It adds a second entry to the list, under the log's number with bit 31 set. It reads the list beside its fence, and swaps it after the fence, so an earlier owner that removes the entry fails its ownership check.
   It never replaces another process's second entry. The next owner's usual entry removes it.

If the second entry fails, or takes over 500 ms, the successor proceeds once a probe shows that the bucket works. In an outage it waits, and the predecessor states the end.

**Wrong guesses.** An earlier reading found that claimants of earlier releases would not wait for a second entry, and that it would add three round trips. They wait for every entry of the map, whatever its number, and the swap fits beside the validation.
Replacing the predecessor's entry early stays wrong: a new etcd could take over while it still renews.

**Tests.** `TestBucketOutageAtAnyStepOfAHandoverStopsNoRead` begins the outage at each of 16 round trips. `TestInheritedKeyRenewsNoLeaseAfterAnotherOwnerHasChangedIt` and `TestNextLogOwnerIsListedBesideItsPredecessorUntilAnOwnerReplacesBoth` check the rules.
The tester's script, on real processes, passes with both of its triggers.

**Cost.** Three GETs and one PUT per handover. On simulated time, they add nothing to its write stall.

**Logs that move together.** Another independent tester (a model) showed that the window stayed open for 8 or 16 logs, whose swaps of the one list conflicted beyond those 500 ms. A process now joins its concurrent changes of the list in one swap.
A log enters a batch only after its fence, so a slow fence delays no other log. A slow ownership check delays its batch. `TestLogsThatMoveTogetherShareTheirSwaps` counts two PUTs for 16 logs. The swaps of different processes still conflict.

**Remains.** The window stays open after a crash, where no predecessor answers anyway, and in a handover whose second entry has failed.

With requests of 30 to 120 ms and 16 moving logs, the tester's three trials stopped the reads of 2, 3 and 5 logs before the batches, and of none with them. With 8 logs, those counts were 1, 0 and 0, and then none.
On a store of 100 to 400 ms, the tester saw the fault with 4 logs, before the batches. Three such trials passed with them, but the wait still ends after 500 ms and a probe. `TestKnownBugBucketOutageAfterAHandoverWithASlowRecordStopsReads` is an expected failure.

**Failed attempt.** A wait of 2 s only moves the bound, and prolongs the write stall. An unbounded one would let one stalled key stop the writes of every moving log. On simulated time:

| The second entry takes | Stall with 500 ms | Reads survive | Stall with 2 s | Reads survive |
| --- | --- | --- | --- | --- |
| No extra time | 76 ms | Yes | 76 ms | Yes |
| 1 s | 591 ms | No | 1,046 ms | Yes |
| 3 s or more | 591 ms | No | 2,091 ms | No |

The stall would grow in every such handover, and the gain needs an outage within it. The wait stays at 500 ms.
