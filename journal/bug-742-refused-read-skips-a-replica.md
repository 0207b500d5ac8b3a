# BUG-742: a refused read can fail before every replica has refused it

**Finder.** A review of the narrowed promises by a model.

**State.** Open.

**Symptom.** a3fa6a5 promised that a read fails only after every replica has refused it. A read that one replica has refused now also fails with `UNAVAILABLE` if each other replica has
meanwhile refused a later read, of any collection, or is silent for over 1 s. It was reproduced in a package test.

**Cause.** Both rules are part of the fix of [BUG-603](bug-603-retries-sustain-an-overload.md), in which retries kept a cluster overloaded. [BUG-740](bug-740-late-refusal-excludes-idle-replica.md) narrowed the first.

**Attempt.** A build without the first rule ran the saturated benchmark of [BUG-319](bug-319-saturated-host.md), alternated with one that had it. It had 2,323 to 4,796 failed calls against
722 to 1,555, and answered 5,732 to 6,727 searches/s against 5,862 to 7,354. Nodes rarely refuse in that benchmark, so it does not show that BUG-603 would stay fixed, and the rule was kept.

**Test.** `TestKnownBugRefusedReadFailsWithoutAskingEveryReplica`.
