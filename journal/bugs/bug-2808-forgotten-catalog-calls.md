# BUG-2808: a resend applied again after its first attempt was forgotten

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** A resent catalog call could undo a later change after 16,384 other calls or the loss of `call-history`. A resent write could follow a name past a purged collection.

**Cause.** The history evicted young entries and had no second copy. `name-history` omitted or evicted the record of an early purge.

**Fix and cost.** [Refusals instead of evictions, and a shadow](../control/unchanged-calls.md). A resend after the retention stays open, because a key has no age.

**Tests.** `TestFullHistoryRefusesChangesInsteadOfForgettingOne`, `TestNextLeaderReadsALostCallHistoryFromItsShadow`, `TestRecordOfARecentPurgeIsNeverEvicted`.
