# BUG-2110: a user read the compaction state of other databases

**Finder.** An independent tester (a model) of the release 0.6.0.

**Symptom.** A user with `Compaction` on one collection got the state and the segment IDs of any other by its ID.

**Cause.** `GetCompactionStateWithPlans` passed the ID to the leader without resolving the collection, which is where the privilege is checked.

**Fix.** It resolves the ID among the caller's collections, as `ManualCompaction` does. `GetCompactionState` and REST call it.

**Test.** `TestCompactionStateNeedsThePrivilegeOnItsCollection`.

**Cost.** The call reads the current names first.
