# BUG-873: the Java SDK changes an empty key and a large integer in results

**Finder.** An independent tester (a model) of the client libraries.

**Symptom.** With SDK 2.6.13, a query returned the dynamic value 2^64 - 1 as -1, and a hit with the key `""` had the ID 0. The stored rows are correct.

**Cause.** `FieldDataWrapper.ValueOfJSONElement` calls `getAsLong` for every number without a fraction. `ConvertUtils` takes the integer ID if the string ID is empty.

**No fix in the server.** Both changes happen after a correct response. An empty key has no other encoding, and the integer in another spelling would be rounded to a `Double`.
A refusal would fail every Java read that meets such a row, also for callers that read the response's columns directly. This rests on the SDK's bytecode; no requests were captured.

**Test.** `TestKnownBugJavaSDKChangesEmptyKeysAndLargeIntegers` checks the SDK's two conditions on responses. It does not run the SDK.
