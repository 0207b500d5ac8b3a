# BUG-3182: a compressed export lost its stored schema

**Finder.** An independent tester (a model) of the operator's tools, by reading.

**Symptom.** After `gzip rows.jsonl`, the import ignored `rows.jsonl.schema.json`, and inferred a schema. Shown in a package test.

**Cause.** It looked only for `rows.jsonl.gz.schema.json`.

**Fix.** It also looks for the name without `.gz`.

**Test.** `TestCompressedExportKeepsItsDefinition`.

**Cost.** None.
