# BUG-727: a proxy that reached no query node or no log owner replaced the last working proxy

**Finder.** An independent tester (a model) of roles and permits.

**Symptom.** In a rolling restart with a wrong `--dial-proxy`, both proxies got their permits. Every read, or every write, then failed, and `status` named no faulty proxy.

**Cause.** A proxy counted 1 s after it was ready, whatever it reported of its connections.

**Fix.** While a proxy waits for a permit, the leader lists for each proxy the log owners that it misses, and the replicas of each shard of which it reaches none. A proxy does not count if another's list is a proper
subset of its own, and `status` then names those addresses. A fault that all proxies share blocks no restart.

**Test.** `TestProxyWithoutARouteDoesNotReplaceAWorkingOne`.

**Cost.** Each pass during that wait visits every shard once per proxy. That was not timed.

**Limits.** Proxies of earlier releases report nothing, and count. So do two proxies that each miss something that the other reaches.
