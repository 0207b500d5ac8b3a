# BUG-2216: a read returns a masked dynamic value as that of the added field

**Finder.** An independent tester (a model) of the reads.

**Symptom.** With the outputs `tier` and `$meta["tier"]`, REST and the search of pymilvus returned the old value as `tier`.

**Cause.** Both have one name in a result, and each reader keeps either.

**Fix.** A read of both is refused, also through `*`. Another name for the key would break the reads that work.

**Test.** `TestReadOfAFieldAndTheKeyThatItMasksIsRefused`.

**Cost.** Both values need two reads.
