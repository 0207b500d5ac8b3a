# BUG-410: alerts stay silent, or resolve, in their fault

**Finder.** An independent tester (a model) of outside services.

| Symptom | Cause | Fix | Test, which failed without it |
| --- | --- | --- | --- |
| `SegueStoreErrors` stayed inactive while the store answered 403. | The metric exported the throttle's counter, which has only signs of overload. | It adds the rejected requests. | `TestStoreErrorMetricCountsRejectedRequests` |
| The alert for one data node resolved with none, and index nodes had no alert. | A role without nodes has no series, and the rule excluded `index`. | `SegueRoleMissing`; `SegueRoleNotRedundant` includes `index`. | `deploy/prometheus/alerts_test.yml` |

**Cost.** None.
