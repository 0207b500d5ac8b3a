# BUG-503: `verify` missed broken builds

**Finder.** A review of the tests by a model.

**Symptom.** `trim-passes-flush-sequence` survived three seeds, and any `bucket` violation counted as its detection. A build without the PING passed too.

**Cause.** A trim point trails its log by 5 to 10 s, so with frequent flushes the defect changed almost nothing. On loopback, a cancellation arrives before the client's
next write, so the PING was never needed. `old-binary-skips-gate` was masked by the later check of the lower bound.

**Fix.** The fault `flush-stall` refuses the uploads of data files for 12 to 14 s, and then compares each trim point with the manifests (`trim-point`).
The [slow clients](bug-501-verify-missed-late-calls.md) need the PING. One defect of the gate removes both checks. Another removes only the gate's own, so `verify` requires that an old node's refusal names the commit.
`delete-by-filter-has-no-condition` ignores every conflict, and `delete-by-filter-ignores-its-token` only that of the token. The defects that expect `bucket` or `rollback-boundary` also name the message.

**Failed attempts.** Removing only the lower bound's check of the write generation left its check of the converted generation. That build survived three seeds.

**Test.** `make test-broken-builds` reported each of its 23 defects on the first seed, in 686 s with 5 at a time.

**Cost.** A stall lengthens its stage by up to 14 s. With one more fault in the list, a seed draws other faults than before.

**Remaining.** CI checks only that each substitution matches the source.
