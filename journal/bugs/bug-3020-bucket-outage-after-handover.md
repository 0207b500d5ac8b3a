# BUG-3020: a bucket outage just after a log's handover stops its reads

**Finder.** An independent tester (a model) of the core.

**Symptom.** The outage began at the successor's second or third PUT. Every search of that log failed until it ended.

**Cause.** By reading, `term.run` ends the predecessor's lease before the successor has a confirmed ownership key and its entry in `~log-owners`. Both need the bucket, so neither node can state a read index.

**State.** Open; no fix was tried. Writing the key earlier also ends the predecessor's renewals, so the successor needs a confirmation without a later probe, such as a compare-and-swap from the predecessor's confirmed value.

A later reading found that this is not enough. The successor may renew through etcd only once `~log-owners` lists it, and that record has one process per log. Replacing the predecessor early would let a new etcd take over while the predecessor still renews.
A fix therefore needs both a second entry, which the claimants of earlier releases would not wait for, and that compare-and-swap, before `FinishHandover`. It would also add about three round trips to the write stall of every handover. It was not built.

**Test.** `bucket_outage_after_log_handover_stops_reads.py`, an expected failure.
