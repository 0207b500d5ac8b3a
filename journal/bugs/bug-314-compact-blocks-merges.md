# BUG-314: `compact` under `conversion limit` ended in refused writes

**Finder.** An independent tester (a model) of storage.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `compact`, none of 499 new runs was merged, and writes were refused. | The request waited for a limited conversion task, and suspended every other trigger. | Merges for the run count and for dead rows continue while another kind of task runs. | `TestNewRunsAreMergedWhileARequestWaitsForAConversion` |
| The budget's lower bound fell while a shard's writes were refused. | It follows the flush rate, which the refusal lowers. | That rate does not decay while the shard is overloaded. | `TestRequiredRateDoesNotDecayWhileWritesAreRefused` |

**Not changed.** A request whose merge keeps failing stays `Executing`. The merge is still retried and `status` names its error, and
`Completed` would claim that the deleted rows are gone.
