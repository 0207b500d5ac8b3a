# BUG-213: import silently changes durations, 128-bit integers and intervals

**Finders.** Independent testers (models) of the operator's tools and of open leads.

**Symptom.** 90 s became 90000000 from one pandas file, and 90000000000 from the next. A polars `Int128` and a DuckDB `INTERVAL` became base64
text, a pandas period an ordinal, and the timestamp `infinity` a string of digits.

**Cause.** The reader hides the stored Arrow schema, which alone marks durations and periods, and formatted every unknown type as text.

**Fix.** Segue has no field type for these values, so import refuses the column by name, also inside a list or a struct. It examines the Arrow
schema for that. A date or a timestamp outside the years 0 to 9999 is an invalid row.

**Failed attempt.** arrow-go refuses a whole schema that has a 128-bit integer, so `--ignore` could not skip that column, as an independent tester (a model) of
the fix found. The schema is now read with the FlatBuffers library (`TestColumnOfATypeThatTheArrowLibraryLacksCanBeIgnored`).

**Test.** `TestParquetValueThatWouldLoseItsMeaningIsRefused` failed without the fix.

**Cost.** Such a column must be converted or ignored.
