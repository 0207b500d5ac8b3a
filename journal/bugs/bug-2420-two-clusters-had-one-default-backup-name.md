# BUG-2420: two clusters had one default backup name

**Finder.** An independent tester (a model) of the backups.

**Symptom.** Of two scheduled backups to one location in the same second, one failed.

**Cause.** The default name was the time alone.

**Fix.** It also has the first 8 characters of the cluster's ID.

**Test.** `TestDefaultNameHasTheCluster`.

**Cost.** None.
