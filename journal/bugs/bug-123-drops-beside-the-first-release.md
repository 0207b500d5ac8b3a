# BUG-123: beside the first release, a drop was final and the reuse of a name purged

**Finder.** The manual admitted both. This file covers only the items on drops and names.

**Symptom and cause.** A leader of the first release deletes a dropped collection at once. A log owner of that release accepts writes to a dropped collection until it is purged, so
the leader purged the dropped collections of a name before it reused that name.

**Fix.** Before each attempt of a drop, the proxy calls `ListDroppedCollections` on the same connection, and answers `UNAVAILABLE` if the leader lacks that method. Beside an owner
with a partial barrier, the leader answers the reuse of the name with `UNAVAILABLE`, and purges nothing.

**Tests.** `TestDropIsNotSentToALeaderWhoseDropsAreFinal`, which fails without the check. `TestReuseOfANameBesideAnOwnerWithoutBarriersWaitsForAnExplicitPurge` replaces
`TestReuseOfANameBesideAnOwnerWithoutBarriersPurgesOnlyThatName`, which asserted the purge. It keeps that test's assertions after an explicit purge.

**Cost.** Those two calls wait for the end of the rolling restart. A drop makes two more calls to the leader, each with one GET. No attempt failed.

**Remains.** A proxy of the first release still sends a drop to such a leader, and keeps its faults with names. No new node takes part in those calls.
`TestKnownBugDropIsFinalThroughAProxyAndALeaderOfAPreviousRelease` shows the drop, with the binaries of fe14de3.

**Proof for that drop.** It is applied and acknowledged by those two processes, with their own access to the bucket. The same steps run in a cluster without any new node, so no change of new nodes prevents them.
The proof does not cover a new proxy beside an old leader or log owner, which could refuse more calls. That has not been attempted.

**Closed.** The cluster now [refuses these releases](../control/supported-releases.md), so the checks and tests above are deleted.
