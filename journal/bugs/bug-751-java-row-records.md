# BUG-751: Java's `getRowRecords` gives a hit the fields of another row

**Finder.** An independent tester (a model) of the clients.

**Symptom.** In a range search of `MilvusServiceClient` with three vectors, the keys 50, 49 and 51 got the field values of the rows 51, 80 and 79.

**Cause.** `SearchResultsWrapper.getRowRecords(i)` of SDK 2.6.13 reads the keys at the sum of the earlier hit counts, and the fields at `i * min(top_k, hit count of i)`.

**No fix is possible in the server.** `getIDScore` reads the same field arrays at the right offset, so no layout suits both, and the application chooses between them after the
response. A refusal would fail every correct Java search with unequal hit counts. This rests on the SDK's source; no requests were captured.

**Test.** `TestKnownBugRowRecordsOfTheJavaSDKHaveTheFieldsOfOtherHits` computes both offsets from a response. It does not run the SDK.
