# The baseline commit

The tag `baseline` is commit `ea9ae01`. It is the first commit on which the demo, the tests, the client tests and a whole `headline` run
were all seen to pass or finish. Later speed is measured against it.

It comes late, after the first round of speed work, because no earlier commit got through `headline`:

| Commit | `headline` at full load |
| --- | --- |
| `37b12ac` | 3,800 CPU µs per search on a busy host. Overloaded on generation 1, 467,149 failed searches, and the throttle fell to its floor. Interrupted. |
| `9905b37` | 511,667 failed searches. Its frozen protobuf descriptors also failed `make test`. |
| `73b50b9` | The same servers as the baseline. No failed search, but the recall check was interrupted after 11 minutes: it tested every replaced version of each busy key for liveness. |
| `ea9ae01` | Valid on an idle Zen 5 host: p99 14.5 ms before the upgrade and 18.6 ms in its worst window, converted in 172 s. |

A comparison with the baseline therefore does not show the gains of `read-transport.md`, `filtered-search.md` and `search-memory.md`. Commit
`5f26e4d` is the last one before them.

The recall check was too slow once more, in the 30-minute run on 68661bd: after 17 minutes it had reached key 471, because the test for liveness visits every
later write of a key. To keep that run, we cut the write history of the 8,192 busiest keys in the running generator with a debugger, after the traffic and all
other checks had ended. It then took under a minute. The check now skips a version that was replaced before the search. The first version of that fix
omitted the loaded rows, on which the run had stalled. The completed version checked a 16-minute run in under a minute.
