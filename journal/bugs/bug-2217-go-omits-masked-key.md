# BUG-2217: in Go, a masked dynamic key has no column

**Finder.** An independent tester (a model) of the clients.

**Symptom.** The output `$meta["tier"]` gave no value and no error.

**Cause.** The SDK finds the name `tier` in its schema, and discards the dynamic column.

**Fix.** A response to Go also lists `$meta`, whose column then has the selected keys.

**Remains.** An independent tester (a model) found that the SDK parses a search by the request's output fields, so no response changes that. A search must also name `$meta`; otherwise reading the column gives an error.
A refusal would also hit the clients whose cached schema lacks the field, and whose searches work.

**Test.** `TestGoSDKGetsAMaskedKeyInTheDynamicField`.

**Cost.** Such a search does not take the inline path.

**Remains.** An independent tester (a model) of the fixes found that this covers only queries. The SDK parses a search by the output fields of its request, so a search must also name `$meta`.
