# BUG-3523: an INT96 timestamp of 9999-12-31 stopped the import

**Finder.** An independent tester (a model) of the clients and connectors. 0.7.0 has it too.

**Symptom.** A file of Spark's flavor was refused if a time was outside the years 1677 to 2262.

**Cause.** The Arrow reader converts INT96 to nanoseconds, and has no option for another unit.

**Fix.** The import declares each INT96 leaf to the reader as 12 fixed bytes, which have the same plain and dictionary encodings, and formats the day and the nanoseconds itself. The text is as before.

**Test.** `TestInt96TimestampIsImportedInEachYear`.

**Cost.** None is known.
