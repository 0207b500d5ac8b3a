# BUG-2701: pymilvus's bulk writer rounds the large integers of a column with a null

**Finder.** An independent tester (a model) of public reports.

**Symptom.** 461234567890123457 and 461234567890123459 were both imported as 461234567890123456.

**Cause.** By reading, the writer passes a Parquet column through float64. The file already has the rounded values.

**State.** Open, and listed under BUG-626. The import cannot detect it.

**Test.** None in the project: the writer needs the clients of two object stores, which the tests do not install.
