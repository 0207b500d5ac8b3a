# The last checks of 0.9.0

All ran on 646be0b4. The only later change of the servers is the [revert of a scheduling rule](../bugs/bug-3742-long-reads-time-out-together.md) to that of 0.8.0.

| Check | Result |
| --- | --- |
| `verify --duration 30s`, seeds 701728800 to 701728837, and with `--features` 228422790 to 228422801 | All 50 passed, at a load average of up to 300 on 32 cores. |
| Histories of an independent tester (a model), with upgrades from 0.7.0 and 0.8.0 | 101,866 operations under 303 faults had no violation. Its REST writes have keys; without them it shows BUG-111. The checker found 320 of 320 injected anomalies. |
| The README's upgrade, from an unpacked archive | Converted in 17 s, with the same answer |

## Recovery after a fault

Independent testers (models) kept the offered load unchanged, without retries. Each number is the seconds of one run until every stream had 90% of its rate. The limit is two deadlines, or 20 s. The rows with a star ran on a0ca5d5f.

| Fault | Seconds |
| --- | --- |
| A bucket outage of 3 or 13 s, with partial upserts of one row* | 0.2 to 1.7 in six runs |
| One of 3 s, with clients 70 ms away | 0.2, 0, 0.2, 0.1 |
| A cut-off log owner; with a proxy | 0, 0.2; 0, 0 |
| A paused replica | 0, 0 |
| A stalled reader of standard error* | 0.5 |
| A slow path to the store* | 0.1 to 0.5 |
| A stalled disk* | 0 to 1.5 |
| A dead first address of etcd* | 0, 0 |
| A burst beyond the request memory* | 0 |

## Not explained

These occurred at load averages of 120 to 300, where controls without a fault had failures too.

- The distant clients did not recover within 45 s in 2 of 2 runs. So [that fix](../bugs/bug-3723-distant-partial-upserts-never-recover.md) is confirmed only with spare cores.
- After a cut-off owner, five runs on a0ca5d5f took from 27 s to over 63 s.
- In two histories, one `CreateCollection` timed out for about 3 minutes after the faults had ended, although the coordinator logged attempts without an error. It was not traced.
