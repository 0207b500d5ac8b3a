# BUG-623: `seguectl` stayed on the connection of a paused proxy

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** Behind a balancer that keeps established connections, `status --watch` failed and an import hung, although another proxy was
ready.

**Cause.** The connection had no keepalive, so every retry used it again.

**Fix.** It is closed after 20 s of silence. Import and export share it.

**Test.** `TestClientLeavesTheConnectionOfAPausedProxy`.
