# BUG-222: a failed name change stayed in effect on some proxies only

**Finder.** The manual and the journal admitted it. This file covers only the item on names.

**Symptom.** In the coordinator's simulation, an alias change whose call timed out after its swap had no barrier a minute later, also after a failover. A proxy without routing
would keep the old name until the next change. This was not run on processes.

**Cause.** Only the call itself ran the barrier.

**Fix.** Every 2 s, the leader runs the barrier of changes that were already unconfirmed at its previous check, and that of its predecessor.

**Test.** `TestLeaderRunsTheBarrierOfACancelledCallAndOfItsPredecessor`, which fails without the loop.

**Cost.** One barrier after each election. No attempt failed.

**Remains.** Until that barrier, proxies can differ, as during any call in progress. That lasts while no coordinator leads.
