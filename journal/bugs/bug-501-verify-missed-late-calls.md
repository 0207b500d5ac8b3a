# BUG-501: `verify` passed with four bugs that lose data

**Finder.** Independent testers (models), whose own clients found BUG-101 to BUG-104.

**Symptom.** 50 seeds passed on servers with those bugs.

**Cause.** The rules were sufficient, but the clients never sent the triggers. On loopback, a cancellation arrives before the client's next call. No write kept a
shard's range across its split, a name was abandoned after a failed catalog call, and a keyed resend followed its first attempt within seconds.

**Fix.** The existing clients keep their rates, and these run beside them. The first three use a connection that delays bytes but keeps their order.

| Bug | Calls | Reported on a3fa6a5 as |
| --- | --- | --- |
| BUG-101 | A write times out, and the client writes the same keys. The first request, or its PING acknowledgement, arrives before, during or after the second. | `call-order` |
| BUG-102 | After the load, a delete by filter waits for its client across a split. A slow store then puts it into one chunk with an upsert of its keys. | `call-order` |
| BUG-103 | A drop or an alias change times out, and arrives after later calls on its name. | `missing-row`, `unwritten-row` |
| BUG-104 | A keyed upsert of deleted rows is resent up to 3 minutes later, and after the restart of every process. | `stale-row` |

Their writes are `uncounted`: the deliberate timeouts do not fail the liveness rule, and the successes do not help to pass it.

**Failed attempts.** None.

**Tests.** With `--faults restart-order --duration 10s`, seeds 1 and 2 each reported all four bugs on the servers of a3fa6a5. Each client's keys were also checked
apart, to attribute the violations. With all faults, both seeds also reported all four. Seventeen seeds with all faults, four of them with `--secure`, passed on the fixed servers. `make test-broken-builds` has four new
defects, one for each of these clients.

**Cost.** About 9 s per seed, with the checks of BUG-502.

**Remaining.** The history is checked per key, so it does not show a mixture of two requests, the other symptom of BUG-101. The new clients use only gRPC.
