# BUG-607: numbered rows replace rows of the same import

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** `import products.jsonl more.npy` reported 200 rows, and replaced all 100 of the first file.

**Cause.** The check before numbering from 0 overtook the first file's writes, and nothing checked the opposite order.

**Fix.** Such a mixture needs `--first-key`, and is refused before the first change.

**Test.** `TestRowsAreNotNumberedFromZeroBesideAFileWithKeys` failed without the fix.

**Cost.** A mixture whose keys happened to be disjoint now needs `--first-key 0`.
