# BUG-3202: two concurrent additions of a text field changed its terms at the next restart

**Finder.** An independent tester (a model) of the fix of BUG-2222. No release has this bug.

**Symptom.** A proxy of 0.7.0 and a current one added one field at once. Running replicas matched its fragments, and each query node matched whole words after its restart.

**Cause.** The current proxy saw no such field, and sent the attribute of a revised analyzer with the addition. The coordinator stored it although the field existed by then.

**Fix.** An addition with that attribute requires the revision of the record that the proxy has read, and is planned again after a change.
Coordinators of earlier releases check that precondition too. A check of the attribute in the coordinator would not have helped while one of them leads.

**Test.** `TestFieldThatAnEarlierReleaseAddsConcurrentlyKeepsItsTerms`.

**Cost.** Concurrent additions of text fields take further attempts, at most `maxAlterAttempts`.
