# BUG-864: a JSON Lines export with a large row did not import

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The export of a row of 36 MB succeeded, and its import stopped with `the line exceeds 33554432 bytes`. a3fa6a5 does the same.

**Cause.** The limit of a line was below that of a request.

**Fix.** The limit is 400 MiB, which exceeds the escaped text of the largest request. The search for a line's end took quadratic time, 3 s for 32 MiB, and is now linear.

**Test.** `TestLineOfALargeRowIsRead`. The finder's export imports.

**Cost.** A file without line breaks is refused after 400 MiB instead of 32 MiB have been buffered.
