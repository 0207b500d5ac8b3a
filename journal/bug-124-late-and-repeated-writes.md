# BUG-124: four limits of late and repeated writes

This file covers the bug's items about writes.

**Finder.** An independent tester (a model) of the manual. Each was reproduced in a package test.

| Symptom | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| Automatic keys repeat after a lost counter, and replace rows. | No check of the keys | That of [BUG-105](bug-105-automatic-keys.md). The key of a deleted row can still repeat. | `TestAutomaticKeysSkipSuppliedOnes` |
| An abandoned insert appears after a delete by filter. | The condition covered only the keys that the delete had read. | The delete first revokes the collection's tokens. It waits for reserved writes instead, so it starves none. | `TestAbandonedInsertDoesNotFollowALaterDeleteByFilter` |
| A resent delete by filter removes rows that have come to match. | It ignored its idempotency key. | It logs a hash of key and filter. A resend that finds it deletes nothing, and fails if rows match, since the first attempt may be incomplete. | `TestKeyedResendOfADeleteByFilterKeepsTheRowsThatHaveComeToMatch` |

**Cost.** A delete by filter makes each write in progress on its collection take one or two more attempts. That did not slow 16 local callers
(217 and 218 upserts/s, one run each); distant clients and batched logs were not measured. After a partial delete, the application needs a new key.

**Remaining.** A resent delete by filter without a key reads again, as in [BUG-111](bug-111-unkeyed-resends.md). Owners of earlier releases revoke no token.
A resend through an alias that has changed still goes to the new collection, because the request ID has the collection's ID. A fix would ask every log of the cluster before each keyed
write, and was not attempted. `TestKnownBugResendAfterAnAliasChangeAppliesToTheOtherCollection` shows it.
