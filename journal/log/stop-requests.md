# A successor asks a writing predecessor to stop

**Problem.** A successor must take the log's next key, first for its claim and then for its fence. An owner that reaches the bucket, and has writes, always has that key in flight.
After a partition, the healthy side could not write for as long as the cut-off side did: 38 s, and three times over 48 s, at a store latency of 40 to 80 ms (BUG-2306).
A fenced owner also came back, because a stream whose packets are dropped accepts reports for 15 s, and each report counted as a sign of the leader (BUG-2307).

**Constraint.** Only the claim, the fence and the lease wait decide what is acknowledged. None of them changes.

| Option | Verdict |
| --- | --- |
| Claim a sequence ahead of the end | Rejected by reading. The claim can outlive the race, and then ends the successor's own term. Deleting it reopens BUG-1140. |
| Fence ahead, or raise the stored end | Rejected by reading. Both look like lost chunks. |
| An owner stops writing when the leader is silent | Rejected: every coordinator outage would stop writes. |
| One request object per term, which the successor deletes | Prototyped: 3.6 s. A successor that crashes leaves its object for ever. |
| One object per log, which holds the nonce of the term to stop | Chosen. It needs no deletion, and compare-and-swap keeps a late PUT from replacing a newer request. |

**Rules.**

1. After a lost round, a successor whose assignment is fresh reads the winning chunk's nonce, and stores it in `trim/stop-requests/<log>`.
2. In each second in which its end has advanced, a term reads that object. Its own nonce ends it. A failed read changes nothing.
3. An owner repeats a lost term only after the leader has answered a probe that began after the loss. A repeated term ends at a lost round without a fresh assignment.

A request only ends one term, as a crash does. A lost, late or wrong one costs time and no write.

An owner with a fresh assignment could skip the read, since it would get its reassignment. It does not: that is the inference that failed in BUG-2307.

**Result.** On real processes, one run each: the healthy side's first write succeeded after 3.4 s. A deposed owner took its log back 0 times, with one stall of 1.3 s, or 1.5 s when its whole zone was cut off. Before, it did so 2 or 3 times, with 5.4 to 9.4 s of stalls.

**Cost.** One GET per second and busy log. Three round trips more in each lost round of a takeover.

**Remains.** An owner before 0.7.0 ignores the request. A proxy whose stream has lost the leader still refuses an overloaded collection's writes until that stream fails, about 15 s later; it errs toward the refusal, and was not changed.
