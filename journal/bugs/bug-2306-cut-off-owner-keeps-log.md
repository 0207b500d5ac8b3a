# BUG-2306: a cut-off owner with writes kept its successor from writing

**Finder.** An independent tester (a model) of the log.

**Symptom.** A partition left a log's owner and one proxy with the bucket. Every write on the healthy side failed with `no active log owner` until the cut-off clients stopped.

**Cause.** The successor had to win the log's next key from an owner that always had it in flight.

**Fix and cost.** [Stop requests](../log/stop-requests.md).

**Test.** `TestSuccessorStopsAnOwnerThatKeepsWritingAndLosesNoAcknowledgedWrite`.
