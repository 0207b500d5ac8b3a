# BUG-872: the Go SDK changes dynamic values between a query and an upsert

**Finder.** An independent tester (a model) of the client libraries.

**Symptom.** An upsert of a query's result stored the dynamic value `"red"` as `"\"red\""`, or as `""` after a query of `*`. A `ColumnJSONBytes` under an undeclared name was stored as base64 text.

**Cause.** In the Go client 2.6.2, `ColumnDynamic.Get` returns JSON text, which `Unmarshal` and `mergeDynamicColumns` use as the value. `Unmarshal` ignores `$meta`, and `mergeDynamicColumns` passes bytes to `json.Marshal`.

**No fix is possible in the server.** These requests were captured from the test's program, and from one that assigns those two values on purpose (argument `explicit`).
They differ only in the order of the columns, which the SDK chooses.

| Call | Bytes | Content in both programs |
| --- | --- | --- |
| Query | 38 | `expr:"id == 0" output_fields:"vector" output_fields:"color"` |
| Upsert | 86 | The key 0, the vector, and the dynamic column `{"color":"\"red\""}` |
| Query | 26 | `expr:"id == 1" output_fields:"*"` |
| Upsert | 79 | The key 1, the vector, and the dynamic column `{"color":""}` |

A refusal would make empty, quoted and base64 strings unwritable from Go.

**Test.** `go_upsert_changes_dynamic_values` in `test/knownbugs`, an expected failure. Its control, with `GetAsString`, passes.
