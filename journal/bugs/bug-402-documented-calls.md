# BUG-402: documented SDK and REST calls failed

**Finder.** Independent testers (models) of the clients and of earlier leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The ORM could not reopen its collection. | The description lacked settings without effect, and converted defaults. | A creation stores those in `milvus.field.NAME`. |
| REST refused empty members and the defaults of Node's `HttpClient`. | Any unknown or overridden member was refused. | Empty ones, those three defaults and `compactionID` are accepted. |
| A REST write got status 109 during an alias change. | Nothing repeated it. | The proxy repeats it, and decodes the rows again if the schema differs. |

**Tests.** `TestDescriptionHasTheFieldSettingsOfTheCreation`, `TestEmptyMembersAndTheDefaultsOfTheNodeSDKAreAccepted` and `TestWriteFollowsANameThatMovesWhileItsRowsAreDecoded`; each fails
without its fix. Those three cases and their controls pass. No attempt failed, and no cost was measured.

**Remains.** Existing collections have not stored their field settings. The Node SDK 2.6.17 cannot write null to a JSON field (`TestKnownBugNullJSONOfTheNodeSDKIsRefused`). Its encoder
returned zero bytes and a true validity flag for each of `null`, `false`, `0` and `""`, so storing null would silently change three other values. The refusal now names the workaround:
omit the field.
