# BUG-912: Java cannot resend a delete by IDs

**Finder.** A test of the [idempotency add-ons](../protocol/idempotency-add-ons.md).

**Cause.** The SDK stores a filter in the caller's request, and its resend then refuses a request that has both a filter and IDs.

**No fix in the server,** which never receives the resend.

**Test.** The expected failure `java_cannot_resend_delete_by_ids`.
