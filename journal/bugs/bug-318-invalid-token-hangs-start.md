# BUG-318: a node with an invalid store token waited for ever

**Finders.** Independent testers (models) of the documented limits and of outside services.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A starting node waited silently on 400 `InvalidToken`. | That code, and status 401, counted as transient. | Both are rejections, so the node exits and names the code. | `TestErrorCodesAreClassifiedAsPermanentOrTransient` |
| One unanswered request for credentials blocked every later one. | The SDK's shared refresh has no timeout. | Each request has 10 s. | `TestStalledRequestForCredentialsIsRepeated` |
| `AWS_REGION` had no effect. | The default of `--s3-region` overrode it. | It is the default on Amazon S3. | `TestRegionOfAmazonS3DefaultsToTheVariable` |
| By systemd's default, the unit gives up after 5 starts in 10 s. | No `StartLimitIntervalSec`. | It is 0. | None; not run under systemd |
