# BUG-316: small deletes by filter starved a large one

**Finder.** An independent tester (a model) of the log.

**Symptom.** Beside 30 small deletes per second, a delete of 50,000 rows was refused until pymilvus gave up.

**Cause.** A conflict with another dependent write restarted the request without a reservation, so each new read was overtaken again.

**Fix.** That of [BUG-101](bug-101-omitted-rows.md): after a conflict, a request holds all its keys. A delete reads only those keys again.

**Test.** `TestSmallWritesDoNotStarveASlowDependentWrite` fails on a3fa6a5.

**Cost.** Small writes of those keys wait for the second read.

**Remaining.** A reservation ends after 2 s plus 50 µs per key, so that a dead proxy blocks no key. A write whose token, PING and read always take longer can
still be overtaken, and is then refused.
