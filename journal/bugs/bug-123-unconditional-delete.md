# BUG-123: beside the first release, a delete by filter lost its condition

This file covers that item of the bug.

**Finder.** An independent tester (a model) of the manual.

**Symptom.** A delete by filter could remove a row that a concurrent write had replaced. It was reproduced in a package test, not with released binaries.

**Cause.** The proxy sent the delete without a condition to an owner of the first release, and after three conflicts it disregarded the writes of such a proxy, whose keys are unknown.

**Fix.** A delete by filter always requires its condition, and is otherwise refused with `UNAVAILABLE`.

**Tests.** `TestDeleteByFilterNeverDisregardsAProxyOfTheFirstRelease` fails without the fix. `TestReleasedOwnerGetsAPlainAppendUnlessTheConditionIsRequired` covers the owner.

**Cost.** New proxies refuse deletes by filter until the log owners are restarted, and while an old proxy writes steadily to the collection.

**Remaining.** Proxies of the first release still delete without a condition.

**Closed.** The cluster now [refuses these releases](../control/supported-releases.md), so the checks and tests above are deleted.
