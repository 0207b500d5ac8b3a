# BUG-2105: a revoked grant stayed in effect after the upgrade to generation 3

**Finder.** An independent tester (a model) of the release 0.6.0.

**Symptom.** A grant in the database `*` was made before generation 3, repeated after it as the manual says, and revoked. The user still deleted rows in `default`.

**Cause.** The first grant is stored for `default`. A revocation removed it only if it had found none for `*`.

**Fix.** A revocation in `*` removes both. Letting the second grant replace the first would have left the pairs that are already stored.

**Test.** `TestRevocationInAllDatabasesAlsoRemovesTheGrantOfAnEarlierGeneration`.

**Cost.** It also removes an equal grant that was made for `default` on purpose.
