# BUG-124: With an outdated manifest and shadow, safety depends on the grace period

**Finder:** the manual admitted it. Package tests reproduce both forms.

**Symptom.** A leader commits a compaction, and deletes its inputs. The manifest is rolled back. The next leader takes the outputs for those of a failed task and deletes them, before the first DELETE arrives.

**Cause.** A shadow reveals that rollback only if it is current, and nothing waited for it. So one rolled-back object and a failing PUT sufficed.

**Fix.** Garbage collection and trimming first wait for the shadows of the collection. A manifest that is restored from its shadow therefore also has all its files and chunks.

**Tests.** `TestFileThatAShadowNeedsIsNotDeleted`, `TestTrimPointDoesNotPassTheShadowOfAManifest`.

**Cost.** No request while the shadows are current. Nothing is deleted or trimmed while they cannot be written.

**Remains.** If the manifest and its shadow are both rolled back, and the DELETE takes longer than `--gc-grace-period`, both copies are still deleted
(`TestKnownBugLateDeleteAfterARollbackOfAManifestAndItsShadow`). The bucket is then identical to that after a failed commit. A third copy would only raise the number of faults, and a leader that
never deletes such files would leak the outputs of every interrupted task.
