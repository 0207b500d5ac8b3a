# BUG-686: the Parquet time 24:00:00 was imported as 00:00:00

**Finder.** An independent tester (a model) of the operator's tools, by reading.

**Symptom.** The end of a day became its start. A negative or larger time also wrapped around. A map key skipped the check of its year.

**Cause.** The Arrow library formats a time of day modulo 24 hours, and map keys were formatted separately from values.

**Fix.** One function formats values and map keys. A key that is a list, a struct or a float16 becomes the JSON text of its value. It keeps `24:00:00`, and refuses a time outside the day.

**Test.** `TestParquetTimeKeepsItsValueOrIsRefused`.

**Cost.** None.
