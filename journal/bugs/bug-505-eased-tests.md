# BUG-505: eased tests of `bench` and of the throttle

**Finder.** An independent review (a model) of the history.

| What was eased | Now | Test, which failed without the change |
| --- | --- | --- |
| d4a3a9f stopped checking the hit count of searches with a product filter. | A short answer must have every unwritten matching row among the first 50,000 keys. | `TestCheckerDetectsTooFewHitsOfAProductFilter` |
| `bench` called a run with failed searches and a 73 s write stall valid, and exited with 0. | Either makes it invalid, and a failed search gives status 1. | `TestRunCountsOnlyWithRecallWritesConversionAndNoViolation` |
| e993a57 removed the throttle's case of constant store errors, and asserted the lowest rate of 2 s instead of the rate at 2 s. | Both are back. The second passed unchanged. For the first, a pause lasts up to 15 s while the errors exceed twice their baseline. | `TestControllerBacksOffWithinTwoSecondsAndRecovers` |

**Failed attempt.** Holding the pause at any excess over the baseline reacted to the noise of a constant 5% error rate, and
`TestControllerFindsTheSpareBandwidth` failed.

**Cost.** A burst of store errors with another cause delays background work by up to 15 s.

**The `overload` scenario** again has the 64 clients and the `probe_count` of 1,000 that c121128 had replaced. One run of bc8222b on an idle 32-core AMD EPYC virtual machine answered 7,806 searches/s
in the surge, of a capacity of 8,548, with a p99 of 28 ms. It had no late refusal, no violation and no failed request of the other collection, and its longest write stall was 0.4 s.
