# BUG-113: hashed import keys merge rows

**Finder.** An independent tester (a model) of open leads.

**Symptom.** `monday/part-0.jsonl` and `tuesday/part-0.jsonl` had no keys, and two equal rows at equal row numbers. The import reported
6 rows, and the collection had 4.

**Cause.** The hash identified a file by its base name.

**Fix.** The low 32 bits of a key also depend on the file's absolute directory. That alone would duplicate
every row of a file that is imported again after a move, or after an upgrade of `seguectl`. The keys that one row gets in all
directories form a range, so the import first reads that range for each file's first 16 rows. It refuses the file if a row is
there only under the key of a directory outside this import.

| Rejected option | Defect |
| --- | --- |
| Number the equally named files of one import | The keys depend on the other arguments, so a pattern that later matches more files duplicates rows. Separate imports still merge. |
| Hash all preceding rows | Equal first rows still merge. |

**Failed attempt.** The first version resolved symbolic links and read only one row. An independent tester (a model) of the fix duplicated 1,000 rows
by running one command twice, with a changed link and an updated first row (`TestMovedFileWithACorrectedFirstRowDuplicatesNoRow`).

**Tests.** `TestEqualRowsOfEquallyNamedFilesAreDistinct` and `TestRepeatedImportByAnotherPathDuplicatesNoRow` failed without the fix.
`TestAnInterruptedImportWithoutKeysCanBeRepeated` failed the fifth call, which is now a query before any write. It fails the fourth upsert instead.

An independent check found two of these new tests narrower after the second version: a repetition through a link, and a new file that shares one of
its first 16 rows, used to succeed. Both are now refused, which `TestMovedFileWithACorrectedFirstRowDuplicatesNoRow` asserts for the second.

**Cost.** Up to 16 strong queries for each file without keys, which needs a collection that is not released. A new file is refused, with the
remedy, if an earlier import had a file with its name and one of those rows. A moved file whose first 16 rows have all been
updated or deleted counts as a new file, and so does any file that an earlier `seguectl` imports again.

## Random collisions

**Symptom and cause.** Two different rows can get one 62-bit key, with a probability of 10% at a billion rows. The later upsert replaced the earlier row.

**Fix.** Each request first reads its keys strongly, after the earlier requests with a common key. It omits a row whose key has other values, in the collection or in the
request. The import writes all other rows, and then fails with the file, row and key of the omitted ones.

**Rejected.** A second key for such a row would be a guess. The collection is the same after a collision as after an earlier run and an application's update, and
in that case the second key duplicates the row.

**Tests.** `TestHashedKeyDoesNotReplaceACollidingRow` replaces the expected failure, which showed the loss. `TestCollisionWithinOneRequestIsReported`. On a local cluster,
files in JSON Lines, Parquet and NumPy were each imported three times, before and after a flush, without a false report.

**Cost.** One strong query per 4,096 rows with hashed keys, so the whole import needs the replicas. A repeated import no longer undoes an application's update of such a row: it reports the row.

**Remains.** Two rows with equal values and one key, in different requests, are stored once: a repeated import finds the same row under that key, and must not add one.
`TestKnownBugEqualRowsWithOneHashedKeyAreStoredOnce` shows it.

**Proof.** An import keeps no state outside the rows. A collection with row R under key K results from an earlier run of this file, where R must not be added, and from another file whose equal row has that key, where
it must. The import reads the same in both. There are more pairs of path and row number than keys, so every function of them has such a pair.

## Concurrent imports

**Finder.** An independent tester (a model) of the fix of BUG-764.

**Symptom and cause.** Two imports both read a key before either wrote it. Both succeeded, and one replaced the other's rows: in 20 of 30 runs with two `npy` files.

**Fix.** An upsert of keys that the import has chosen has the header `segue-keep-stored-rows`. The proxy reads the keys under the log's token, as for automatic keys, and refuses the
request if one holds other values. The resend of a logged request still succeeds. No row was lost in 30 runs, and two imports of one file both succeed. Released proxies ignore the header.

**Rejected.** A reservation in the collection's properties would outlive a killed import, and block the next. Resending a refused request without the colliding rows could undo a delete, as in BUG-762.

**Tests.** `TestImportKeepsRowsThatAreWrittenAfterItsRead` fails if the proxy ignores the header. `TestImportKeepsACollidingRowThatFollowsItsRead` replaces the expected failure.

**Cost.** One more strong read for each such request. Six imports of 24 to 307 MB took 54 s instead of 52 s, in one run on a shared host. Two files with the same first row can both be refused, each after some rows.

## Hashed keys are deleted

**Symptom.** A failed import said that a rerun duplicates nothing. After one earlier line was removed, the rerun left 694,811 rows for a file of
399,999 and exited with 0: the hash includes the row number, so every later key changed.

**Cause.** All of the above tried to derive from the data whether rows are new. That is the operator's knowledge: a repeated import and a second file
with equal rows are the same input.

| Option | Result |
| --- | --- |
| A wider hash, or one without the row number | Equal rows of one file merge, and a corrected row is still a new row. |
| Always require `--first-key` | Correct, but it breaks the first import into a new collection, which has no ambiguity. |
| Number from 0 if the first stored row equals the file's, as `npy` did | A second file that begins with the first one's rows is taken for a repetition. |
| **Number from 0 only in an empty collection; otherwise require `--first-key`** | Chosen |

A numbered row replaces no row with other values unless `--replace` is given; `--first-key` alone used to overwrite. The import still reads each
chunk's keys before it sends the chunk, although the proxy checks them too: with 16 concurrent requests, later chunks would be written after the refused one.
A row with its own key that would replace a numbered row of the same import is refused as well.

**Mistake.** The refusal of one file under two paths was deleted with the hashed keys. An independent tester (a model) stored 200 rows of 100 with overlapping shell patterns. It is back.

**Tests.** `numbering_test.go`. They replace the tests of hashed keys. `TestAnInterruptedImportWithoutKeysCanBeRepeated` now repeats with `--first-key 0`.

**Cost.** A repetition needs a flag. `--first-key` without `--replace` now reads each key twice, as `npy` imports did. About 250 lines are deleted.
