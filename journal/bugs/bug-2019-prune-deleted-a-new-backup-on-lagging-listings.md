# BUG-2019: prune deleted a new backup on lagging listings

**Finder.** An independent tester (a model) of the backups.

**Symptom.** With listings that lag by 3 s, `create` and `prune --keep 7` deleted 21 of the new backup's 32 files.

**Cause.** A listing was taken for a fact.

**Fix.** `prune` lists a new object of its own, and refuses the location if that is absent. The name of an unfinished descriptor is also read as a complete one. `create` reads one byte of each listed file before it skips it.

**Test.** `TestLaggingListingsCauseNoDeletionAndNoOmission`.

**Cost.** One GET per kept file and backup. A location whose listings lag cannot be pruned. One test misses a lag that is only occasional.
