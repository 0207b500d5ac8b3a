# BUG-320: a small write waited for a burst of large ones

**Finder.** An independent tester (a model) of the journal, by reading.

**Symptom.** In a simulation of a log of 30 MiB/s, a write of 16 KiB took 8.3 s behind a burst of 256 MiB.

**Cause.** A proxy sent every admitted write at once, and a log commits in order. Shedding starts only after 1 s, when the burst has been sent.

**Fix.** `writeWindow` holds an admitted burst in the proxy. It differs in three ways from the window that caused [BUG-663](bug-663-write-window-refuses-bursts.md):

- It delays a write, and refuses it only at its timeout or after 5 s without progress. The shedding rule stays, and counts a write's age from the end of that wait.
- Its target is 1 s above the fastest write, so latency does not shrink it.
- It never falls below 16 MiB.

The fastest write is forgotten only after an idle period. A minimum over a sliding period would include the queue that the window has built, and raise the target in each period.
A delete by filter has its tokens before its admission, and so does not wait.

**Tests.** `TestWriteOverloadUsesTheLogAndStallsNoSmallWrite` again covers every small write, with clients that do not back off. The bug's expected failure was its first case.
`TestWritesAreRefusedBehindAStalledWindow` is back, and also asserts when each refusal comes. `TestBoundedWritersAreNotRefused` has the same cases and limits.
`TestSustainedWriteOverloadIsRefusedAtOnce` shows that the window does not hide an overload.

**Cost.** In the simulation, a first burst of 192 MiB on a store with a latency of 1.5 s takes five round trips instead of one, and the next takes two. Each proxy has its own
window, so a small write can wait for 16 MiB per proxy, or for one larger write per proxy.
