# BUG-653: an import duplicates a file that it reaches by two paths

**Finder.** An independent tester (a model) of the fixes. No release had this bug.

**Symptom.** `exports/*/part-0.jsonl` with a link `latest` gave 2,000 rows for 1,000.

**Cause.** Since the fix of BUG-113, each directory has its own hashed keys.

**Fix.** The import refuses two paths of one file before its first row.

**Test.** `TestFileWithTwoPathsInOneImportIsRefused` failed without the fix.

**Cost.** One path must be omitted.
