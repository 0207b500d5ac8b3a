# BUG-820: Go's writes fail after an alias has moved back

**Finder.** An independent tester (a model) of the SDKs.

**Symptom.** An alias moved to a collection with an added field, and back. A row-based write of a running Go client then got status 1100, `field "value" is not in the schema`. a3fa6a5 accepted it, because its client had never loaded the second schema.

**Cause.** Such a write has the fields of the cached schema and no schema timestamp. The SDK evicts that schema only after status 109.

**Fix.** A Go write with a column that the collection lacks gets status 109.

**Test.** `TestGoWriteWithARemovedFieldGetsASchemaMismatch`.

**Cost.** One more search of the schema per column, and one repeated call per client and move. After the reload the SDK discards the removed field's value, as a new client does, unless the collection has dynamic keys.
