# BUG-124: With an outdated manifest and shadow, safety depends on the grace period

**Finder:** the manual admitted it. Package tests reproduce both forms.

**Symptom.** A leader commits a compaction, and deletes its inputs. The manifest is rolled back. The next leader takes the outputs for those of a failed task and deletes them, before the first DELETE arrives.

**Cause.** A shadow reveals that rollback only if it is current, and nothing waited for it. So one rolled-back object and a failing PUT sufficed.

**Fix.** Garbage collection and trimming first wait for the shadows of the collection. A manifest that is restored from its shadow therefore also has all its files and chunks.

**Tests.** `TestFileThatAShadowNeedsIsNotDeleted`, `TestTrimPointDoesNotPassTheShadowOfAManifest`.

**Cost.** No request while the shadows are current. Nothing is deleted or trimmed while they cannot be written.

## Both rolled back

If the manifest and its shadow were both rolled back, and the DELETE took longer than `--gc-grace-period`, both copies were still deleted.

**Fix.** Before it checks its epoch and deletes files, a leader creates an immutable list of them under `trim/deletions/`. It deletes the list when every DELETE has succeeded. While such a list has a file that the records need,
a later leader keeps the unreferenced files of earlier epochs. It deletes a leftover list once its files are gone. Earlier releases ignore the lists.

**Tests.** `TestLateDeleteAfterARollbackOfAManifestAndItsShadowLeavesACopy` fails without the fix. It replaces the expected failure, which removed the file although the leader had sent no DELETE yet, and let the next leader compact again.
`TestNextLeaderFinishesAnInterruptedDeletion` and `TestOrphansOfARollbackAreDeletedAfterTheNextCompaction` show that nothing leaks.

**Cost.** One PUT and one DELETE for each pass that finds new garbage ([BUG-761](bug-761-garbage-in-a-full-bucket.md)). One more LIST for each listing of a collection.

**Limit.** The late DELETE still damages the rolled-back manifest, and the operator must restore its later version. Leaders of earlier releases write no list.
