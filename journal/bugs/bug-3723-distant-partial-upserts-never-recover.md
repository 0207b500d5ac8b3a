# BUG-3723: partial upserts of distant clients never recovered from a stall

**Finder.** An independent tester (a model) of the core.

**Symptom.** Clients with a round trip of 70 ms sent 40 partial upserts per second, of random rows. After a bucket outage of 3 s, at most 23 per second succeeded, for as long as the run lasted.

**Cause.** The backlog shared keys, so it formed one queue. A [chain](../log/partial-upsert.md) waited 50 ms for the PING of each successor, and so had none. The queue ran one call per turn, and never shrank.

**Fix.** A chain also waits for twice the duration of its head's own PING, up to 1 s. A successor's PING can follow an earlier one of its connection, and so take two round trips.
A client that a nearby head omits becomes a head itself, and then takes the other distant ones.

**Test.** `TestChainWaitsForClientsThatAreAsDistantAsItsHead`. In the tester's script, 38 to 42 calls per second succeed from 4 s after the outage.

**Cost.** A silent successor delays the chain of a distant head by that time instead of 50 ms. Nearby heads are unchanged.

**A race in the first version.** The parts of one write stored the PING's duration concurrently. The race detector showed that in `TestConcurrentBlindAndDependentWritesAreLinearizable`, in the full CI. The value is now atomic.
