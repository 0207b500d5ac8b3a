# BUG-3180: prune trusted the clocks of the hosts

**Finder.** An independent tester (a model) of the operator's tools, by reading.

**Symptom.** After one backup from a host whose clock was ahead, `prune --keep 1` kept that one and deleted each later one. Shown in a package test.

**Cause.** Backups were ordered by their creation time.

**Fix.** A descriptor gets an `order_time` above those of its cluster's other backups if its own time is not. A counter would have put the backups of an earlier `seguectl` first.

**Test.** `TestPruneKeepsTheLastBackupAlsoIfAnEarlierOneHasALaterTime`.

**Cost.** `create` reads each descriptor.
