# BUG-703: a keyed write that was replayed after a restore was acknowledged and not stored

The fix of [BUG-124](bug-124-late-and-repeated-writes.md) caused it; no release had it.

**Finder.** An independent tester (a model) of the runbook.

**Symptom.** An operator restored a snapshot and moved the alias to it. The application replayed its later writes with their keys. They succeeded, and the restored collection lacked their rows.

**Cause.** The proxy found their IDs in the alias's former target, and returned the first result. A replay has the bytes of a resend.

**Fix.** A call that is found in a former target writes nothing, and fails with an unknown outcome that names the target and asks for a new key.

**Tests.** `TestKeyedResendAfterAnAliasChangeIsNotAppliedToTheNewTarget` expected the first result. It now expects that error, and the same rows as before.

**Cost.** A real resend across an alias change gets that error too, and an insert's automatic keys are not returned.

**Limit.** A proxy that has not yet learnt the change still answers for the former target.
