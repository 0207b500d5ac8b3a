# Which settings are accepted

## Problem

Properties and parameters were checked against a list of refused names, so every name that the list lacked was accepted.
`partitionkey.isolation` was one: a search without a tenant returned the rows of all tenants. A misspelled `radius` was another.

## Options

| Option | Why not, or why |
| --- | --- |
| Extend the list of refused names | Each new Milvus feature, and each misspelling, is accepted again. |
| Refuse everything that is not applied | The SDKs send `reduce_stop_for_best` and others by default, and langchain sends `ef`. |
| List the names without effect, and refuse the rest | Chosen. A read pays two map lookups per such name, and no allocation. |

Properties differ in one way: Milvus stores any name, and applications use that for labels. So only the prefixes that Milvus
and Segue interpret are closed. The check runs when a property is set, never when it is read, so stored collections keep working.
