# BUG-2021: prune deleted a symbolic link

**Finder.** An independent tester (a model) of earlier testers' leads.

**Symptom.** A directory of the location had been replaced by a link, and `prune` deleted the link as an unused file.

**Cause.** Reads followed links, and the listing did not.

**Fix.** The listing follows links. It fails for a dangling one, and for two paths to one file. `prune` deletes only names that end like a backup's file.

**Test.** `TestPruneFollowsSymbolicLinks`.

**Cost.** None.
