# BUG-783: a new catalog call could skip the delay that protects a refused one

**Finder.** A developer (a model), by repeating the package's tests.

**Symptom.** `TestStreamOfCallsDoesNotStarveASlowCaller` failed in 2 of 1,000 runs: the slow call was refused a second time.

**Cause.** The leader released its mutex between computing a first token's delay and issuing that token.

**Fix.** Without a delay, both happen under one lock.

**Test.** That test, unchanged, passes 10,000 runs.

**Cost.** None.
