# BUG-1090: Node's partial upsert erases a field that only some rows have

**Finder.** An independent tester (a model) of the clients. Another saw it with Node 3.0.6, and for a field with a default.

**Symptom.** The rows that omit the field lose their stored value.

**Cause.** The SDK sends a column if any row has the field, and marks the other rows invalid in `valid_data`.

**No fix is possible in the server.** In 2.6.17, `getValidDataArray` gives an omitted value and an explicit null the same flag. A refusal of columns that mix nulls and values
would therefore also refuse the valid call that clears the field in some rows and sets it in others.

**Proof by a run.** The SDK sent `[{id: 1, f: VALUE}, {id: 2}]` and `[{id: 1, f: VALUE}, {id: 2, f: null}]` through a balancer that recorded them. The requests had equal bytes for nullable Int64, Double, Bool, VarChar
and array fields, and for one with a default. They differed only for JSON, whose explicit null Segue refuses (BUG-402). There, omitting the field is the documented way to clear it, so that refusal would also refuse a valid call.

**Test.** `node_partial_upsert_erases_omitted_field` in `test/knownbugs`, an expected failure.
