# BUG-708: equal writes of a Node client that had connected to fe14de3 were refused

A fix of [BUG-111](bug-111-unkeyed-resends.md) caused it; no release had it.

**Finder.** An independent tester (a model) of that fix.

**Symptom.** After an upgrade, 3 or 4 equal inserts got an unknown outcome at each renewal of the connection, without any fault.

**Cause.** Node closes a drained connection before it acknowledges the last PING, so that write has no delivery notice. With an identifier from fe14de3, a call has no call key, and equal calls share a hash.

**Fix.** Only a Node call with a call key looks for an equal write.

**Test.** `TestEqualCallsOfNodeWithAnIdentifierOfTheFirstReleaseAllApply`.

**Cost.** The resends of such a client apply twice until it is created again, as in the releases.
