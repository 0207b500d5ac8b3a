# BUG-2418: a corrupt optional object failed every backup

**Finder.** An independent tester (a model) of the storage layer.

**Symptom.** One flipped bit in `name-history` failed each `create`.

**Cause.** The nodes treat it as absent, and the backup did not.

**Fix.** `create` omits a corrupt `name-history` or `auto-id`, with a notice. A corrupt `access` still fails it. `repair` does not remove these objects; `check` warns of them.

**Test.** `TestBackupOmitsOnlyACorruptRecordThatIsOptional`.

**Cost.** None.
