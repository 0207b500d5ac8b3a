# BUG-741: a write window applied an abandoned REST upsert after a later delete

**Finder.** An independent tester (a model) of histories.

**Symptom.** A REST upsert of 360 KB waited behind a large write. Its client timed out, its FIN did not reach the proxy, and it deleted the key. The row then existed, in 6 of 6 rounds. No release has this bug.

**Cause.** The [second write window](bug-320-write-window.md) held a write before it took its token, and small writes bypassed the window.

**Fix.** The window is removed.

**Test.** `TestAdmittedWriteDoesNotWaitInTheProxy`.

**Cost.** A small write again waits for a whole burst.
