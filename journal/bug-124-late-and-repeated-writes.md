# BUG-124: four limits of late and repeated writes

This file covers the bug's items about writes.

**Finder.** An independent tester (a model) of the manual. Each was reproduced in a package test.

| Symptom | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| Automatic keys repeat after a lost counter, and replace rows. | No check of the keys | That of [BUG-105](bug-105-automatic-keys.md). The key of a deleted row can still repeat. | `TestAutomaticKeysSkipSuppliedOnes` |
| An abandoned insert appears after a delete by filter. | The condition covered only the keys that the delete had read. | The delete first revokes the collection's tokens. It waits for reserved writes instead, so it starves none. | `TestAbandonedInsertDoesNotFollowALaterDeleteByFilter` |
| A resent delete by filter removes rows that have come to match. | It ignored its idempotency key. | It logs a hash of key and filter. A resend that finds it deletes nothing, and fails if rows match, since the first attempt may be incomplete. | `TestKeyedResendOfADeleteByFilterKeepsTheRowsThatHaveComeToMatch` |
| A keyed resend after an alias change applies to the new target too. | A request ID hashes the collection's ID, and the new target can have other logs. | A proxy remembers each alias's former targets for 5 minutes. It computes the ID for each, and returns the first result if every log has it. IDs are unchanged, so released proxies still derive the same. | `TestKeyedResendAfterAnAliasChangeIsNotAppliedToTheNewTarget` |

**Regressions of the revocation.** An independent check (a model) suspected both. No release had them.

| Symptom | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| Deletes by filter keep refusing a stalled REST write of other rows. | It cannot renew its token, and every revocation counted. | The owner returns the filters of the revocations. If none matches its rows, the write passes them with the same token. Exempting it would have restored the bug. | `TestFrequentDeletesOfOtherRowsDoNotRefuseAStalledWrite` |
| They keep refusing a write whose PING takes over 2 s. | Its reservation ended before each next attempt. | It lasts twice the time from the last token to its append, up to 10 s. | `TestFrequentRevocationsDoNotStarveAWriteWithASlowPING` |

**Cost.** A delete by filter makes each write in progress on its collection take one or two more attempts. That did not slow 16 local callers
(217 and 218 upserts/s, one run each); distant clients and batched logs were not measured. After a partial delete, the application needs a new key.
A delete by filter, or a write of the same key, can wait for a slow client's PING. For 5 minutes after an alias change, each keyed write through it is decoded again
and makes at least one more call, for each former target; that was not measured.

**Remaining.** A resent delete by filter without a key reads again, as in [BUG-111](bug-111-unkeyed-resends.md). Owners of earlier releases revoke no token.
A resend still goes to an alias's new target if its proxy started after the change, or if its first attempt is not wholly logged at the lookup. It also follows a rename
that gives the name to another collection. `TestKnownBugProxyThatStartsAfterAnAliasChangeSendsAResendToTheNewTarget` shows the cause of the first. It replaces
`TestKnownBugResendAfterAnAliasChangeAppliesToTheOtherCollection`, whose backend had no alias.
