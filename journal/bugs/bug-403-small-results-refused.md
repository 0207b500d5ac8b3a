# BUG-403: small results, a delete and a stored row were refused as over 100 MiB

**Finders.** Independent testers (models) of stress, reads, the log and storage.

**Symptom.** "The result exceeds the limit" for one small dynamic key of long rows, for a small page at a high offset, for a delete by
filter with long keys, and for one acknowledged row with an array of control characters.

**Cause.** A query node limits its own answer. That has the whole dynamic field, the rows before the offset, a delete's page of 100,000
keys of any length, and arrays as JSON text.

**Fix.** The proxy repeats such a read in parts (`internal/protocol/milvusapi/split_reads.go`), and applies the limit to what it returns.
It needs no new request field, so it does not depend on the release of the query nodes.

- A query finds the last key before its offset, and then reads key ranges until it has its limit.
- A search finds its hits without output fields, and reads those with exact searches among the keys. If a hit has disappeared or has
  another distance, it starts again, and after three attempts answers `UNAVAILABLE`.
- A delete shortens its pages until the nodes answer, and to 64 MiB of keys. A shortened page is not taken for the last.
- A result of one row has no limit. A write already bounds it to 127 MiB.

**Tests.** `TestQueryWithASmallResultIsReadInParts`, `TestSearchWithASmallResultIsReadInParts`,
`TestDeleteByFilterAdaptsItsPagesToLongKeys` and `TestRowAboveTheResultLimitIsReadableAlone`.

**Cost.** Only a read that was refused before takes more calls. Each part has its own view, so it can see a part of a concurrent write.

**Not covered.** In a result of several rows, arrays still count as their JSON text. A page of a search iterator counts its whole dynamic
field. The keys before an offset must fit in 100 MiB, which only keys above 6,400 bytes can exceed.
