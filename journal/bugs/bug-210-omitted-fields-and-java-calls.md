# BUG-210: output fields are omitted, and Java calls fail

**Finder:** independent testers (models) of the clients and of earlier leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A pymilvus search for `["*", "color"]` omitted the other dynamic keys. | It keeps only the keys that the response lists. | Its response lists none beside the whole field. |
| Java's `searchIterator` repeated rows for a filter with `or`. | It appends its exclusions without parentheses. | The proxy adds them. |
| `offset` in Java's or REST's search parameters was ignored. | The request repeats it as 0, and the last value won. | An unset `offset` or `round_decimal` replaces nothing, and two different values are refused. |
| `searchIteratorV2` without a metric was refused. | Java sends `INVALID`. | That is an absent metric. |
| A JSON default was refused. | Java sends it as a string. | The string is read as JSON text. |

**Failed attempt.** Omitting the listed keys for every SDK broke an existing test: the Node SDK returns only listed keys at the top level of a hit.

**Tests:** `TestProjectionKeepsEveryRequestedDynamicKey`, `TestFirstIteratorProtocolReturnsEachRowWithinTheRadiusOnce`, `TestUnsetParameterOfAnSDKReplacesNoValue`,
`TestJSONDefaultMayBeSentAsAString`. Nothing remains. The cost was not measured.
