# BUG-3207: a rename into another database gave its user the alias privileges on the collection

**Finder.** An independent tester (a model) of the fix of BUG-2832.

**Symptom.** A user with `RenameCollection` everywhere, and `CreateAlias` in one database, moved a collection there and gave it an alias. That gave it no row.

**Cause.** `CheckRename` omitted `CreateAlias` and `DropAlias`, which only a grant on a whole database gives.

**Fix.** It checks every privilege of `CollectionAdmin`.

**Test.** `TestRenameIntoAnotherDatabaseIsCheckedForEachPrivilegeOnACollection`. The earlier tests checked only `Query`.
