# BUG-3162: an old shadow replaced users that were created again

**Finder.** An independent tester (a model) of the fix of BUG-2831. No release has the bug.

**Symptom.** After a rollback to 0.6.0, `access` was lost, and the users were created again. The next upgrade restored a dropped administrator, and the new users vanished.

**Cause.** 0.6.0 starts a lost record at revision 1, and writes no shadow. The old shadow had the higher revision, so the record looked rolled back.

**Fix.** A shadow replaces an intact record only if the two have a salted password hash in common, or the proxy itself has seen a later version. Otherwise the two histories look equal:
users and their changes are refused, and the error and `check` name the object to delete in either case.

**Test.** `TestShadowFromBeforeALossReplacesNoRecreatedRecord`.

**Cost.** In that state, users cannot log in on a new proxy until the operator acts.
