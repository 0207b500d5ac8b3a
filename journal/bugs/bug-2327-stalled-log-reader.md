# BUG-2327: a stalled reader of standard error hung the leader

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** Once the pipe was full, catalog calls timed out and no log failed over. The leader kept its lease. If the reader exited instead, the next line ended the node with SIGPIPE.

**Cause.** Every role logs with its mutexes held, and the write blocked.

**Fix.** Lines pass through a queue of 4 MiB. Above that they are dropped, and counted in a metric and in a later line. A line that finds the queue empty waits up to 10 ms for its write, so that a crash loses no line while the reader keeps up. SIGPIPE is ignored.
The node thus keeps working, and has no fault to show.

**Not built.** A lease that depends on the scheduler's progress would also cover a deadlock of the leader. None is known.

**Tests.** `TestBlockedLogOutputDelaysOneLineAndDropsTheExcess`, `TestLogLineIsWrittenBeforeWriteReturns`, and `stalled_log_reader_hangs_leader` in test/knownbugs.

**Cost.** A copy, a goroutine and a timer per line. An exit waits up to 2 s for a stalled reader.
