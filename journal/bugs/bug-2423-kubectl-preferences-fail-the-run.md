# BUG-2423: `upgrade run` failed if kubectl asks before it deletes

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** `--interactive can not be used with --raw`, at the first drained pod.

**Cause.** kubectl read the operator's `kuberc`. It also had no timeout.

**Fix.** kubectl runs with `KUBERC=off`, and each call of it or of Helm ends after 30 s.

**Test.** `TestProgramsIgnoreThePreferencesOfKubectl`.

**Cost.** None.
