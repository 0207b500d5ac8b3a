# BUG-626: the Node SDK changes invalid values before it sends them

**Finder.** An independent tester (a model) of the clients.

**Symptom.** An insert with an `Int32` of 2^32 + 5 and of 1.9, and with vectors of 1, 2 and 3 elements for the dimension 2, was acknowledged. It stored 5, 1 and three other vectors.

A later tester saw the Java SDK 2.6.13 change those two integers in the same way; its request was not captured.

**Cause.** The SDK 2.6.17 truncates each number to the field's type, and concatenates the vectors without checking their lengths.

**No fix is possible in the server.** That insert was captured, and so was a valid one with the stored values. Both have these 109 bytes, apart from `schema_timestamp`,
since each ran on its own cluster:

| Field | Content in both requests |
| --- | --- |
| `vector` | `dim: 2 float_vector { data: [1, 2, 3, 4, 5, 6] }` |
| `stock` | `int_data { data: [5, 7, 1] }` |

The server refuses the request if the lengths do not add up.

A third tester found that pymilvus also concatenates vectors, and sends null for a NaN or an infinity in JSON. An upsert with such vectors and an infinity had the same 178 bytes as one with the stored values.

**Tests.** `node_changes_invalid_values` and `pymilvus_changes_invalid_values` in `test/knownbugs`, expected failures.
