# BUG-890: garbage collection deleted a committed file beside an unresolved swap

**Finder.** An independent tester (a model) of the fix of BUG-761, by reading. No release has the bug.

**Symptom.** In a simulation, a pass deleted a segment file that the stored manifest referenced. It was not run on a cluster.

**Cause.** Since 0a3ae91, a pass that could not resolve a swap within 15 s continued with the files that the catalog had remembered for the mirror's ETag. If a commit with an unknown outcome had been applied,
and the resolving swap met two conflicts, the catalog replaced that entry under the reloaded ETag. Until the swap returned, neither the mirror nor the entry showed the commit's files, so they counted as orphans.

**Fix.** The shortcut is removed. A pass again resolves every swap before it plans a deletion.

**Test.** `TestFileOfAnAppliedCommitIsKeptWhileItsSwapIsUnresolved` failed in 10 of 10 runs without the fix.

**Cost.** A full bucket that has refused a commit again keeps that collection's new orphans (BUG-761).
