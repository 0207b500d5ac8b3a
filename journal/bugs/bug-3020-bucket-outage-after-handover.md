# BUG-3020: a bucket outage just after a log's handover stops its reads

**Finder.** An independent tester (a model) of the core.

**Symptom.** The outage began at the successor's second or third PUT. Every search of that log failed until it ended.

**Cause.** By reading, `term.run` ends the predecessor's lease before the successor has a confirmed ownership key and its entry in `~log-owners`. Both need the bucket, so neither node can state a read index.

**State.** Open; no fix was tried. Writing the key earlier also ends the predecessor's renewals, so the successor needs a confirmation without a later probe, such as a compare-and-swap from the predecessor's confirmed value.

**Test.** `bucket_outage_after_log_handover_stops_reads.py`, an expected failure.
