# BUG-2307: a deposed owner took its log back several times

**Finder.** An independent tester (a model) of the log.

**Symptom.** The path from a log's owner to the coordinators dropped packets. The successor lost the log 2 or 3 times, and writes stalled for up to 9.4 s in all.

**Cause.** An assignment counted as fresh after a report had been sent, although nobody had received it. A repeated term also competed without end.

**Fix.** A repeated term needs an answer of the leader that follows the loss ([rule 3](../log/stop-requests.md)).

**Tests.** `TestFencedOwnerReturnsOnlyAfterAnAnswerOfTheLeader`, `TestRepeatedTermYieldsToAWritingOwnerOnceNoLeaderConfirmsIt`.

**Cost.** Up to 0.5 s more before an owner whose term has failed starts another.
