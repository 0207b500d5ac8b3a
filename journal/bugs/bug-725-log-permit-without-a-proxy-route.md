# BUG-725: a log node's permit counted a replacement that no proxy could reach

**Finder.** An independent tester (a model) of roles and permits.

**Symptom.** In a rolling restart, the first stream node returned at an address that only the leader reached. The second got its permit, and every write then timed out.

**Cause.** A proxy reported a log node only after two failed probes, which is longer than a wave. Until then, its silence counted as a success.

**Fix.** A proxy probes a new log node at once, and reports it as unconfirmed until a probe succeeds. The rule of [BUG-309](bug-309-unreachable-node-keeps-role.md) for logs and permits uses that report, and
`status` still waits for two failures. A new log node counts only after the proxies have reported on the directive that names it, or after 5 s.

**Tests.** `TestRestartedLogNodeCountsOnlyAfterTheProxiesHaveReachedIt` and `TestAProxyReportsALogNodeAfterTwoFailedProbes`.

**Cost.** A wave of log nodes waits for one probe and report of each proxy. That was not timed.
