# BUG-2010: behind nginx, Node's resend undid later writes

**Finder.** An independent tester (a model) of the clients.

**Symptom.** A delete by filter, a delete in a partition, and an upsert that crossed an added field were each applied twice.

**Cause.** Those lookups believed a delivery notice, which nginx causes by answering the PING itself.

**Fix.** A lookup with Node's call key ignores notices, except for an insert with automatic keys. See [the design](../protocol/refused-resends.md).

**Test.** `TestResendAfterACatalogChangeIsNeitherAppliedAgainNorRefused`.

**Cost.** Each unkeyed write of Node, other than such an insert, logs a marker. With a frozen clock, an equal delete by filter is refused once on each connection.
