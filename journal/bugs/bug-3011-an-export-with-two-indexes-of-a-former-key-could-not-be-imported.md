# BUG-3011: an export with two indexes of a former key could not be imported

**Finder.** An independent tester (a model) of the clients.

**Symptom.** `import --create` failed at the second index.

**Cause.** A dynamic key can have several indexes, and the field that replaces it only one.

**Fix.** The import omits each further index, with a notice.

**Test.** `TestExportWithTwoIndexesOfAFormerDynamicKeyRestores`.

**Cost.** None.
