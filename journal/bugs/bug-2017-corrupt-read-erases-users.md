# BUG-2017: one corrupt read erased every user, role and grant

**Finder.** An independent tester (a model) of the release 0.6.0.

**Symptom.** One bit of one response for `access` was flipped during `create_role`. The call succeeded, and all 5 users were gone.

**Cause.** `loadAccess` took a corrupt response for an empty record, and kept the ETag of the intact object, so the swap succeeded.

**Fix.** A corrupt record is never an empty one. It is read again, then replaced from its shadow, and without a shadow the change is refused. See [the design](../protocol/access-record-history.md).

**Test.** `TestCorruptResponsesEraseNoUser`. `TestCorruptRecordWithoutACopyAdmitsOnlyTokens` and `TestDamagedRecordIsRestoredFromItsShadow` replace
`TestCorruptRecordAdmitsOnlyTokens`, which required that a change overwrites a corrupt record with an empty one.

**Cost.** If the record and its shadow are both corrupt, the operator must delete `access` before any change.
