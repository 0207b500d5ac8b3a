# BUG-627: Node's `HttpClient` gave hits to the wrong query vector

**Finder:** an independent tester (a model) of the clients.

**Symptom.** In a range search with two vectors, the second got the keys 8 and 0 instead of 0 and 1.

**Cause.** SDK 2.6.17 slices the hits at `i * topks[i]`, instead of at the sum of the earlier counts.

**Fix.** That client is recognized by its headers `ContentType` and `Accept-Type-Allow-Int64`. If its slices would be wrong, it gets one array per vector and no `topks`, and returns that unchanged.

**Tests:** `TestNodeClientGetsTheHitsOfEachQueryVector`, and `test_node_http_client_gets_the_hits_of_each_query_vector` with the real SDK.

**Cost.** Such a response lacks `topks`.
