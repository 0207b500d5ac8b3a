# A handover without a gap in the read index

## The problem

At a planned restart of a log owner, strong searches waited 110 to 310 ms. A release chunk lets any successor acknowledge writes
at once, so the owner has to stop stating the end before it sends that PUT. Nobody then stated the end for the release, the fence
and the two rounds of its validation. Readers fell back to the bucket, which takes two more round trips.

## Options

| Option | Verdict |
| --- | --- |
| The successor states the end before its fence | Unsafe after a release chunk: a third node can fence and acknowledge. |
| The owner states the end after its release, and the successor waits out the lease | Every handover would stop writes for 1.1 s. |
| A new kind of release chunk that names the successor | The chunk format is frozen. |
| No release chunk; the successor tells the owner to stop | Chosen. It also saves one PUT. |

The owner's confirmation says what a release chunk says: this term has outlasted its predecessors, its last chunk is just below
the end that it offered, and it states no end any more. It goes to one successor, and counts only if that one's fence is at the
offered end. Any other node sees an ordinary crash, and waits out the lease.

The first release ignores the new request field, and answers after its release chunk. Its own request lacks the field, which
makes a new owner write a release at once.

## The model

`handover_model_test.go` searches three terms and six chunks, with pauses, failures, lost and late messages, lease expiry and
renewal by the ownership key. It has no trimming, which the fence's validation covers as before.

| Run | States | Result |
| --- | --- | --- |
| All faults | 912,868 | No stated end is below an acknowledged write. |
| Two planned handovers | 816 | Some term can state the end in every state. |
| Each of five rules removed | 28 to 69,796 | A violation. |

## What failed

- The owner's lease probe finds the successor's fence, and that ended its term in the middle of the handover. It now keeps its
  lease, and renews it by the ownership key, which the successor changes only afterwards.
- With 350 ms per request, the validation outlasted the successor's own first lease. Reads then went to the bucket for 40 to
  80 ms each, on simulated time. The successor now renews its lease before it asks the owner to stop.

On simulated time, a read index and its push now wait 0 ms throughout a handover under writes. In a local cluster with a store
at p50 20 ms and p99 150 ms, no strong search over 20 ms coincided with any of 12 handovers.

## A step in which the successor prepares

A successor could test the bucket, etcd and the directory before the leader reassigns the log. That was not built. Its slow steps are the fence and its validation, which cannot precede the owner's last chunk, and a test leaves
a gap before the real request. Instead, the owner keeps stating the end until the successor has finished them ([BUG-306](../bugs/bug-306-log-moved-to-inactive-owner.md)), and supplies the directory if the bucket has lost it ([BUG-809](../bugs/bug-809-logs-move-with-a-damaged-directory.md)).
