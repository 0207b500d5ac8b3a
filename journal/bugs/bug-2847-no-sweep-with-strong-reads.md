# BUG-2847: no simulation had strong reads

**Finder.** A review of the tests' history, by a model.

**Symptom.** The sweeps that required no refused strong read, at 1.02 to 20 times the capacity, were deleted when the queue moved from the query nodes to the proxy.

**Fix.** Each simulation has a second workload in which every 50th read is strong, and one refusal or failure of such a read fails the test. In four overload tests, each must also be answered within 250 ms. That [showed faults](../search/read-admission.md#forty-seeds-and-strong-reads) in the queue of the other reads.
The simulation has no limit of concurrent reads; [BUG-3480](bug-3480-bounded-reads-fill-the-share.md) has the test for that.

**Tests.** `TestSlightOverloadHasABoundedDelay` covers 1.02 to 1.6 times the capacity, and `TestSevereOverloadRefusesNoStrongRead` 5 to 20 times.

**Cost.** None in the servers.
