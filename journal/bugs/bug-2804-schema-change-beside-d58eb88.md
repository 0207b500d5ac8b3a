# BUG-2804: a Go write through a proxy of d58eb88 stored null in an added field

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** Only the manual forbade passing a name to a collection with more fields while such a proxy ran.

**Cause.** That proxy does not check the fields that a write omits.

**Fix.** The leader refuses a creation, restore, undrop, rename or alias change after which the name has added fields, while such a proxy is registered. It cannot prevent one that starts later, one under a leader of d58eb88, or the repeated writes of that release. Those defects are in the released binary.

**Tests.** `TestNameDoesNotGainFieldsWhileAProxyWouldStoreNullInThem`.

**Cost.** Those calls fail until the last such proxy has restarted.
