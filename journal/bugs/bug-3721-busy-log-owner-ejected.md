# BUG-3721: a log owner that fills its own link to the store is ejected (open)

**Finder.** An independent tester (a model) of the fix of [BUG-2330](bug-2330-owner-with-slow-store.md), which caused it. It is in 0.8.0.

**Symptom.** Four equal log nodes had links of 2 MiB/s. The owner of the busy log was ejected after 8 s, and the log moved to a node that was as slow. It then [stays there](bug-2332-busy-log-moves-back-and-forth.md) for 2 to 16 minutes.

**Cause.** A poll of the cluster record waits in the link behind the node's own chunks, and idle peers have none.

**Failed attempt.** The judged latency omitted the time until the last PUT had ended that was in flight at the poll's start, up to the transfer time of those PUTs at 512 KiB/s.
The tester's script then had no ejection in two runs, and an owner whose requests took 0.5 or 2.5 s was still ejected, also under large writes.

Another independent tester (a model) lowered one busy owner's link to 512 KiB/s. It kept its log, and the median write rose from 60 ms to 1.1 s. 0.8.0 moved the log after 8 s, and writes took 46 ms. The attempt is reverted, and was never released.

**Why it stays open.** A full link and a degraded one look equal from the node: both have uploads in flight and slow polls. Only the same load on a peer distinguishes them, and the move is that measurement.
A threshold of bandwidth would fit only one kind of machine. A needless move costs one handover, and a missed one slows every write for as long as the fault lasts.

**Test.** `TestKnownBugLogOwnerThatFillsAnEqualLinkIsEjected` is an expected failure.
