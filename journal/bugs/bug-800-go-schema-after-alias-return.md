# BUG-800: Go writes stored null after an alias had returned, or with `DisableConn`

**Finder.** An independent tester (a model) of the SDKs.

**Symptom.** An alias moved to a collection with an added field, back, and there again. Then 20 of 20 row-based upserts stored null. With `DisableConn`, all did after one move.

**Cause.** The check of [BUG-119](bug-119-cached-schemas.md) counted a reload from before the alias had left, and exempted a client without an identifier.

**Fix.** The record counts how often a name with added fields has passed to it, and a reload is valid for one count. The connection identifies a Go client that has no identifier.

**Tests.** `TestGoClientReloadsTheSchemaEachTimeAnAliasReturns` and `TestGoClientWithoutAnIdentifierReloadsTheSchemaOnEachConnection` fail without it. The tester's script stores 60 of 60 values in both cases.

**Cost.** Each such move writes the record. With `DisableConn`, a write that omits the field is repeated after 200 ms on each new connection, and fails if the connection is renewed in that time.

**Behind a balancer** that terminates HTTP/2, the connection identifies no client; see [BUG-816](bug-816-go-reload-regressions.md).
