# BUG-652: the load of a loaded collection needs the leader and the bucket

**Finder.** An independent tester (a model) of the fixes. No release had this bug.

**Symptom.** A program that loads before it searches stopped in either outage.

**Cause.** The fix of BUG-103 sent every load to the leader, to order it after an abandoned release.

**Fix.** The proxy still sends it, but succeeds after 3 s if its current settings say that the collection is loaded.

**Test.** `TestLoadOfALoadedCollectionSucceedsWithoutALeader` failed without the fix.

**Cost.** In such an outage, an abandoned release can follow that load. Reads then fail by name until the next load.
