# BUG-861: Node's `get` ignores the new keys of a reused request

**Finder.** An independent tester (a model) of the clients.

**Symptom.** After `get(request)` and `request.ids = [2]`, a second call returned row 1 again. a3fa6a5 does the same.

**Cause.** The SDK 2.6.17 stores its filter in the caller's object, and prefers it to `ids`.

**No fix is possible in the server.** Both calls were captured, and have the same 24 bytes, as a repeated `get` of row 1 does.

**Test.** `node_get_keeps_earlier_keys` in `test/knownbugs`, an expected failure.
