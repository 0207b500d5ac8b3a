# BUG-2507: REST cannot drop an alias in a database if the request names its collection

**Finder.** An independent tester (a model) of the clients.

**Symptom.** Code 1100, although the alias named that collection.

**Cause.** A local name was compared with a qualified one.

**Fix.** Both are qualified.

**Test.** `TestAliasInADatabaseIsDroppedWithTheNameOfItsCollection`.

**Cost.** None.
