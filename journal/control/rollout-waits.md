# The bounds of a rollout

**Problem.** Testers (models) showed that `upgrade run` and `upgrade rollback` waited without end for a node that ran and did not work, which is when they are needed. A rollback stopped only nodes with a permit, and such a node gets none.

## Which node has no work

| Option | Result |
| --- | --- |
| A new field of the status | The leader of the canary stage runs the previous release, which lacks it. |
| Request a drain, and see whether it has an effect | Exact, but one unreported node makes a released leader refuse the whole request, and a request restarts a node that only loads. |
| **No value of the status comes from a report of the node** | Chosen. Readiness, a permit, a blocker, memory and request counts all need a session. It works with every supported leader. |

Such an outdated node is restarted after 10 s. The signal is SIGTERM, so a node that has had work still waits for its permit. Three guards limit a wrong guess:

- An upgrade excludes a node that it has seen working. Canaries with a wrong token can take the leadership, and all healthy nodes then look unjoined.
- The leader must be one of the platform's nodes, since the status may be that of another cluster.
- Leaders of d58eb88 and cb30d00 report no memory, so an upgrade takes their query nodes for joined.

## What `--start-timeout` bounds

It sums the time in which a node has a problem, so a node that keeps crashing also reaches it. A large replica can load for longer, so the sum restarts while the node's memory grows or it [reports progress](../bugs/bug-3561-download-halts-upgrade.md).
The wait for a permit has no bound, since iterators and loads take minutes; it prints its blocker. The exception is a faulty node while nothing else restarts.
A rollback waits for the target's nodes for only 10 s before it drains, because the release that it removes may keep them unready.

## Five bad releases

The `TestBadRelease` tests run the commands that each halt prints, with `--start-timeout=20s` and `--canary-duration=10s`. The times include the start of the cluster, on a busy host.

| Release | Halts because | Restart command | Kubernetes |
| --- | --- | --- | --- |
| Exits | A node has not joined, or its pod has crashed three times | 34 s | 28 s |
| Cannot join | A node has not registered, or not reported | 35 s | 55 s |
| Joins and cannot serve | The leader cannot connect to it | 28 s | 48 s |
| Fails its calls | All its reads failed | 17 s | 44 s |
| Is 200 ms late | Another replica answered all its reads first | 18 s | 44 s |

The first version of the last test had only scans, 300 ms late, and the run passed. A scan is hedged after a second, and is not part of the searches' p99. So a release that delays only scans, by less than that, is not noticed.
