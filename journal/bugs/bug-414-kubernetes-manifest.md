# BUG-414: the Kubernetes runbook cannot be followed

**Finder.** An independent tester (a model) of the manual.

**Symptom and cause.** The manifest had only generation 2, no label to select the `stream` StatefulSet, and the address `$(POD_IP):19600`,
which is invalid for IPv6.

**Fix.** Its header has the command that derives generation 1, the StatefulSets have a `role` label, and the address has brackets. Nodes of
fe14de3, a3fa6a5 and this code formed one cluster with bracketed IPv4 loopback addresses.

**Test.** `TestKubernetesManifestHasTheRolesOfEachGenerationAndAValidAddress` failed without the fix. The manifest has not run on Kubernetes.

**Cost.** None.
