# BUG-2823: any lost request IDs refused writes for 5 minutes (partly fixed)

**Finder.** A developer (a model), as the cost of the fix of BUG-826.

**Symptom.** A new owner that could not read a chunk or an archive refused nearly all gRPC writes of its log for 5 minutes, also if the object was an hour old.

**Cause.** Chunks state no time, so the window began at the takeover.

**Fix.** An owner samples its stored end each minute, and stores the samples of 1 to 5 minutes ago in five counters, `trim/aged-ends/<log>/<seconds>`. A successor deducts from the window the age that they prove for its newest lost object.
If nothing remains, a write waits up to 500 ms and is accepted.

| Source of the age | Verdict |
| --- | --- |
| `LastModified` of the next chunk, or a timestamp in it | Rejected. A jump of a wall clock would apply a resend twice. |
| The predecessor's memory | It is gone after a crash. After a handover, the successor has the IDs anyway. |
| Counters, by the owner's monotonic clock | Chosen. That clock already expires the IDs. The statement stays true, so a late write of a fenced owner is harmless, and a lost counter only prolongs the refusal. |

**Tests.** `chunk_ages_test.go`, for a missing chunk, a corrupt chunk and a corrupt archive. At an age of 6 min 10 s, no write is refused. At 4 min 10 s, a resend is still refused when it is 5 minutes old, and writes are accepted 125 s after the takeover. No cluster has run it.

**Cost.** Counted from the code: up to five PUTs per log and minute, and none once the log has been idle for 6 minutes. A takeover reads the counters only after a loss.

**Second fix.** An independent tester (a model) saw the refusal although the lost chunks had their copies. A successor and a trim now read the IDs from a copy, if the next chunk or its copy has the same owner.
A copy alone proves nothing: a fenced owner can leave one at the key of a fence, and its IDs would acknowledge resends whose rows no chunk has. The rules for acknowledgements are unchanged.

Two tests of `copied_ids_test.go` fail without it, and the third checks a fenced owner's copy. The earlier tests of lost IDs now delete the copies too, and keep their assertions.
On real processes, three flushed chunks were deleted at a crash of their owner. 0.8.0 refused a new keyed insert and all 20 resends; now each resend returned its original key. It costs up to 5 GETs per unreadable chunk.

**Remains.** A chunk can have no copy, or be the last of its term. One that is seconds old then still costs the whole window, because a resend of its requests looks like a first attempt. Each term starts its samples anew, so one that lasts under a minute stores none.
`TestKnownBugLossOfRecentRequestIDsRefusesNewWrites` is an expected failure.
