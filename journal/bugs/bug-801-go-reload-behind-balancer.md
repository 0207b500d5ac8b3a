# BUG-801: a Go client's valid writes kept failing behind an HTTP/2 balancer

The fix of [BUG-119](bug-119-cached-schemas.md) caused it; no release had it.

**Finder.** An independent tester (a model) of the SDKs.

**Symptom.** Behind HAProxy or nginx, 11 of 20 row-based upserts that omitted an added field got status 109.

**Cause.** A proxy accepted the omission only after it had itself refused a write and then described the collection. The balancer sent those calls to different proxies.

**Fix.** The proxies share the refusal and the description as markers in the collection's first log. A marker is a request ID without records, like a delivery notice, so no format changes. A lost one causes another refusal.

**Rejected.** A refusal alone proves no reload, since its response can be lost. Neither does a description alone, since an application's own call does not update the cache.

**Test.** `TestSchemaReloadOfAGoClientCountsOnEveryProxy` fails without it. The tester's script has no failure behind any of its five balancers.

**Cost.** For a name with added fields, a Go client's `DescribeCollection` and its refused writes make up to three calls to a log. Each waits up to 1 s for an absent owner.
