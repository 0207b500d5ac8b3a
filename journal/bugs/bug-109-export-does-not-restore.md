# BUG-109: an export does not restore, or cannot be made

**Finders.** Independent testers (models) of the operator's tools and of open leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `import --create` refused the index name `meta/color`. | `CreateIndex` refuses names that it generates itself. | Import sends a name only if a client may choose it. |
| The second run succeeded, without the remaining indexes and the metric. | "Already exists" and "invalid" share code 1100, and import compared only the code. | It compares the reason. |
| It refused a property, an index parameter or a second partition key of the first release, and over 256 shards. | An existing collection can have what a new one cannot. | Import omits those settings with a notice, since they never had an effect, and bounds the shard count. `--rename` applies to a stored field named `true` or `false`. |
| Export failed for two partition keys, or a field named `true`. | It validated the stored schema by the rules for new ones. | Those rules apply only at creation. |
| Export, `get` and `delete` failed if the key field was named like a keyword. | No filter could name the field. | At the start of an operand, a keyword is a field if the schema declares it and a comparison with a constant follows. |
| The metric that a field keeps after `drop_index` was not exported. | No response had it. | `DescribeCollection` returns it in `extra_info`. |

**Rejected.** Refusing keywords as field names leaves the existing collections without a backup.

**Tests.** `TestExportOfAnyCollectionRestores`, `TestExportKeepsTheMetricOfADroppedIndex` (real processes),
`TestExportOfMoreShardsThanACreationAllowsRestores`, `TestSchemaThatOnlyTheFirstReleaseAcceptsIsExported` and
`TestDeclaredFieldNamedLikeAKeywordCanBeCompared`. Each failed without the fix.

**Cost.** The parser compares each symbol that starts an operand with the field names; not measured. No format changed.

**Unchanged.** Import stops, with the row and field, at a value of the first release that writes now refuse.
