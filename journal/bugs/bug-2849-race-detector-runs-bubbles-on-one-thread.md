# BUG-2849: the race detector runs the tests in bubbles on one thread

**Finder.** A crash in CI, listed by a review (a model).

**Cause.** In Go 1.26, the timers of a bubble [share one detector context](../measurements/ci-duration.md#a-crash-of-the-race-detector). `bubble.RunTest` avoids the crash with `GOMAXPROCS=1`. The detector still checks the happens-before order, but sees fewer interleavings. `-short` also skips the recall tests and queue simulations there.

**Runs with parallel threads.** `verify` ran on servers of 48ae6bd5 that were built with `-race`, on a host with a load average of 120.

| Seed | Result |
| --- | --- |
| 887142492, `--features` | Passed. |
| 834330385 | No data race and no wrong answer, but **two liveness violations**. 3 of 35 late drops succeeded. The conversion did not end in 3 minutes, with 20 tasks of 2 to 4 s running throughout, and two full restarts of over 30 s. |

**Open.** CI has no such run: with these limits it would fail on a busy host, and they were not raised. The crash has not been reported to Go.
