# BUG-209: calls succeeded without their effect

**Finder.** Independent testers (models) of the clients and of earlier leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A repeated creation ignored its level, properties and shard count. | Only schemas were compared. | The proxy refuses a requested setting that the collection lacks. |
| An index on a misspelled vector field kept the metric. | Any unknown name was a dynamic key. | Without a scalar type or a JSON parameter, an index is refused on a dynamic key, and with a metric on any scalar. |
| Node's JSON default was lost. | The SDK sends a `ValueField` without data. | That is refused for JSON and array fields. |
| REST `drop_properties` set properties. | Both calls shared their parameters. | Each has its own. |

**Tests.** `creation_test.go` in `milvusapi` and `TestPropertyCallRefusesTheMemberOfItsOpposite`; they fail with the checks disabled. Three cases and all four controls pass.
`node_json_default_is_dropped` ended with a setup error, because the SDK throws the refusal that the case expected as a result. It passes once it catches that status.

**Cost.** A start-up script that creates a collection with a property that was altered later is now refused. No attempt failed.

**Remains.** A repeated creation with the level Bounded or a lower shard count succeeds: the SDKs send Bounded and one shard by default, and splits add shards.
