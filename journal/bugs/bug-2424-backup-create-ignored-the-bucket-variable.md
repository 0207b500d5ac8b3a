# BUG-2424: backup create ignored the bucket variable

**Finder.** An independent tester (a model) of a retailer's workflow.

**Symptom.** With `--endpoint`, the command refused the bucket of `SEGUE_S3_BUCKET`.

**Cause.** That refusal is meant for commands that cannot compare the bucket with the endpoint.

**Fix.** `create`, which compares their cluster IDs, skips it.

**Test.** `TestOnlyACommandThatChecksItsEndpointAcceptsTheBucketOfTheEnvironment`.

**Cost.** None.
