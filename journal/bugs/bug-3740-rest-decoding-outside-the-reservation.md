# BUG-3740: REST decoded lists of objects and sparse vectors outside the reservation

**Finder.** A developer (a model), with the [test of the limits](../protocol/request-memory.md#rest-and-a-real-proxy).

**Symptom.** Bursts of requests below 1 MiB took a proxy to ten times its 512 MiB of request memory. The manual asks for four times as much.

**Cause and fix.** The peaks are of one burst each on a real proxy.

| Input | Cause | Fix | Peak MiB before | After |
| --- | --- | --- | --- | --- |
| A list of objects, such as `search` or `schema.fields` | `encoding/json` adds a struct of up to 200 bytes for an element of 2 bytes, even one of another type. | The elements are counted, and three times their size is reserved first. | 5,208 | 391 |
| A sparse vector | Its parser listed a `gjson.Result` for each index and value. | It visits them in place. | 4,845 | 737 |
| A list in `exprParams` | Each element had its own JSON decoder, so garbage was 23 times the reservation. | A number or a string needs none. | Not run | 865 |

**Tests.** `internal/protocol/rest/request_limits_test.go`.

**Cost.** The parameters of a hybrid search or a creation are walked once more. A search, a query and a write have no such list.
