# BUG-217: A repair restored an old alias

**Finders:** independent testers (models) of the documented limits and of the operator tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The directory was restored from a shadow that lacked an acknowledged alias change. | The call returned before the shadow's PUT. | Each update of the directory or of a collection record, also one that changes nothing, waits for its shadow or has an unknown outcome. |
| An operator put the last directory back, and `repair` replaced it with the outdated one. | The leader had stored its epoch in the outdated version, and the epoch ranks first. | The leader accepts a version that follows the one it has inherited, unless it has changed the content since. Diverged versions are reported `WITH LOSS`. |

A repair now also copies a record to `quarantine/` before it replaces it, and fails if the object has changed since the audit.

**Tests.** `TestChangeOfANameOrASettingSucceedsOnlyWithItsShadow`, `TestLastVersionOfTheDirectoryIsPutBackAfterAnElection`, `TestRestorationKeepsTheObjectThatItReplacesOrThatWasPutBack`.
`TestCollectionIDExceedsEveryStoredOneAlsoIfListingsLag` had no shadow because it ran no writer; it now deletes the shadow, with the same assertions.

**Cost.** Each swap of a catalog call waits for one more PUT, and fails while `shadows/` cannot be written. Not measured.

**Remains.** The cluster record's shadow is still asynchronous, and so are all shadows under a leader of the previous release.
