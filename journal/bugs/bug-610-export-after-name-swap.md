# BUG-610: an export mixes two collections

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** Renames gave the name to another collection, and were reverted during the export. It succeeded with over 147,000 foreign rows of 300,000.

**Cause.** Each page was read by name, and the ID was compared only at the end.

**Fix.** Each query carries `collection_id`, which the proxy checks as it does for iterators. A proxy of the first release does not check it.

**Test.** `TestExportReadsNoPageOfAnotherCollection` failed without the fix.

**Cost.** None.
