# BUG-816: a Go client's schema reload failed valid calls

The fixes of [BUG-119](bug-119-cached-schemas.md) and [BUG-800](bug-800-go-schema-after-alias-return.md) caused it; no release had it.

**Finder.** Independent testers (models) of those fixes.

| Symptom | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| With `DisableConn`, 53 of 80 upserts that omitted an added field failed behind nginx or HAProxy. | The refusal, the description and the repetition used different connections of the balancer. | grpc-go never sends `SETTINGS_ENABLE_PUSH`, and those balancers do. Such connections share one identifier. | `TestGoClientWithoutAnIdentifierReloadsTheSchemaAcrossTheConnectionsOfABalancer` |
| Searches with a timeout under 1 s failed at each start of a client, and writes with them. | The proxy delayed the description, which all calls of a client share. | The delay is undone. | `TestDescriptionAfterARefusalIsNotDelayed` |

`TestGoWriteThatIsOvertakenByTheSchemaReloadIsRefused` asserted that delay, and now uses the window of 190 ms.

**Remains, as part of BUG-119.** Behind such a balancer, only the first client with `DisableConn` reloads, and the others store null, as in the releases. A request of a second client with the earlier schema
equals, with its headers and connection, one in which the first omits the field on purpose.
