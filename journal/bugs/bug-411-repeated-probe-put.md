# BUG-411: a repeated probe PUT made a node refuse a safe store

**Finder.** An independent tester (a model) of the log.

**Symptom.** A gateway applied a probe's PUT, repeated it, and returned the second response, 412. The starting node exited.

**Cause.** The test of the store took a 412 for proof that its PUT was not applied. So did `objstore.Write` at its first attempt.

**Fix.** Both read the object back. That costs one GET per conflict.

**Test.** `TestPutThatAGatewayRepeatsIsRecognized`. `TestAFailedOrAmbiguousUploadIsNeverASuccess` expected a conflict from an
upload of the stored bytes, which is now a success. It asserts that success, and a conflict for other bytes.
