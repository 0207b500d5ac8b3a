# One rollout procedure for every platform

## Problem

Only `segue-dev` automated the restarts, and only for its own processes. On Kubernetes, the manifest's `RollingUpdate` restarted one pod of a role at a
time, while the capacity guide assumed two waves. Nothing stopped a bad release, and two builds of one generation were indistinguishable.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is progress stored? | Nowhere. Each poll compares the status with the platform's nodes. | A progress file is lost with the operator's machine, and is wrong after a node crashes. |
| Who forms the waves? | The coordinator, by its permits. The driver requests all of them at once, so it needed no change for zones. | A wave plan in the driver would repeat the placement rules, on older data. |
| How does a command platform know a stopped node? | An inventory file, which is required. | The status alone: a run that is killed between a stop and a start would forget the node, and report success. |
| Who changes a pod template? | Helm. `seguectl` only deletes outdated pods, and the retired StatefulSet. | An `--image` flag: the release would no longer describe the cluster, and other values could not roll out. |
| How is Kubernetes called? | `kubectl`, at most twice a second while nothing changes. | client-go, a large dependency for three kinds of call. |
| What identifies a build? | The module version in the registration. | A hash of the executable: `seguectl` could not know the servers' hashes, so `--build` would have no default. |
| Where do failure counts come from? | Cumulative counts in each proxy's report. | Probes from `seguectl` would not see the clients' requests, and the registration has no address for `/metrics`. |

A small cluster restarts in 3 to 9 s, which is less than the 10 s window of the limits. So the limits alone would have stopped nothing, and one node of each role now
runs the release first. A node that does not return also halts the run: after its restart timeout the coordinator would load the replicas elsewhere, and permit the next
wave on fewer nodes.

A restart command has its own session and writes to a file. With a pipe, the end of `seguectl` would kill it by SIGPIPE, possibly between the stop and the start.

## Measurements

`segue-dev upgrade --until restarted` and `rollback` on an idle cluster with 12 query and 4 data nodes, the previous and the shared driver alternately, with the same
servers, on a busy host:

| Driver | Upgrade, s | Rollback, s |
| --- | --- | --- |
| cb30d00 | 3.8, 3.8, 3.9 | 2.6, 2.6, 2.6 |
| Shared | 3.8, 3.8, 3.9 | 2.6, 2.6, 2.6 |

The tests kill `seguectl` in the middle of an upgrade and of a rollback of 12 nodes, under writes and strong searches, none of which may fail. In one run, the repeated
command took 4.3 s and 2.5 s through a shell script, and 8.4 s and 7.0 s through a real kube-apiserver, where each proxy has a drain delay of 2 s.

## A canary that the proxies avoid

**Problem.** An independent tester (a model) rolled out builds whose query nodes fail every search, or take 1.5 s for each. Failover and hedges hid the canary, so the clients saw nothing for 30 s.
The other nodes restarted within a second, and the command exited with 0 during a total outage. The halts had been tested only with fakes.

| Option | Result |
| --- | --- |
| Drain the canary's peers, so that it answers alone | The limits would work, by failing the clients' searches. |
| The canary's share of its shards' reads | A healthy node gets almost none at a low rate, or if another node holds more of the shards. |
| **The proxies count each node's calls whose answer they did not use** | Chosen. The counts are part of a message that an older leader passes on unchanged. |

The two builds now halt after the canaries, with 56 of 61 and 14 of 14 calls unused, and no failed client call. Counts and gets worked in the first, so the limit is 75% instead of the first guess of 90%.
The last wave is observed for 10 s as well, so that `finalize` does not follow an outage. A build that answers wrongly without an error is still noticed only through its recall.
