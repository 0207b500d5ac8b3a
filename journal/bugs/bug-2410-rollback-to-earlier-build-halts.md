# BUG-2410: `upgrade rollback --build` halted after its first wave

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** Nodes of generation 3 that wrote generation 2 returned to the earlier build, and the command expected generation 2.

**Cause.** `--to` defaulted to the write generation.

**Fix.** It defaults to the generation of the nodes that run that build, or else to that of all nodes. If several fit, which includes a gate that still admits generation 1, the command asks for `--to`. A halt prints both flags, from the status at the start of the run.

**Test.** `TestRollbackGenerationIsThatOfThePreviousReleaseOrRefused`, `TestRemedyNamesThePreviousRelease`.

**Cost.** None.
