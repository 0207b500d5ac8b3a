# BUG-2108: on Kubernetes, a rotated token stayed valid

**Finder.** An independent tester (a model) of the deployment on Kubernetes.

**Symptom.** After each change of the Secret, `helm upgrade` and `upgrade run --kubernetes` succeeded and restarted no pod. The removed token was accepted, and the new one refused.

**Cause.** Tokens are read at the start, and the pod templates named the Secrets but did not depend on their contents. So did the S3 key and the CA.

**Fix.** Each pod template has a digest of the secrets that its role reads at the start. See [the design](../control/token-rotation.md).

**Test.** `requireSecretsOutdatePods` in `TestUpgradeRunAndRollbackThroughKubernetesContinueAfterAKill`.

**Cost.** Helm must be able to read the Secrets.
