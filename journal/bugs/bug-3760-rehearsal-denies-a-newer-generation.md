# BUG-3760: `upgrade rehearse` denied that a newer generation exists

**Finder.** A review (by a model) of the operator's commands.

**Symptom.** Without `--to`, on nodes of generation 3 that wrote 2, it said that the cluster writes the newest generation of its nodes.

**Cause.** Its default target is that of `finalize`, which stops at generation 2. The message and the flag's help dated from before that limit.

**Fix.** The error names the write generation and the `--to` to pass. The default stays, so that a rehearsal covers the `finalize` with the same flags.

**Test.** `TestRehearsalWithoutATargetNamesTheNextGeneration`.

**Cost.** One status call before that error.
