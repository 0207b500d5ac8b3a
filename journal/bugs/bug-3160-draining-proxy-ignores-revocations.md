# BUG-3160: a draining proxy ignored revocations

**Finder.** A developer (a model), by reading. It was not run on a cluster.

**Symptom.** From its drain permit to its exit, a proxy served its open connections with the users that it had before.

**Cause.** The poll ended with the component's context, but the public port serves calls for the drain's delay and timeout after that.

**Fix.** The poll runs until the port has closed.

**Test.** `TestDrainingProxyAppliesARevocation`.

**Cost.** None.
