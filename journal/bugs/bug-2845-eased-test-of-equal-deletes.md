# BUG-2845: the test of equal deletes lost its relay

**Finder.** A review of the tests' history, by a model.

**Symptom.** `test_equal_deletes_of_short_lived_clients_all_apply` runs without the relay. Its variant behind the relay makes one more call, which hides the race between a client's close and the PING.

**Not restored.** The original requires the fix of [BUG-980](bug-980-closed-client-makes-an-equal-write-fail.md), which has none, and whose expected failure covers the case. `fault_relay.py` equals that of d58eb88 again.

The expected failure of [BUG-638](bug-638-false-resends.md) also stays deleted. That entry has the proof that only an unknown outcome is right there.
