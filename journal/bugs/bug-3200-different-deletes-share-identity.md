# BUG-3200: a delete with a reused key and another combining mark was reported as applied

**Finder.** An independent tester (a model) of the fix of BUG-2222. No release has this bug.

**Symptom.** Two deletes had one idempotency key, and `TEXT_MATCH` filters that differed only in a tone mark. The second deleted nothing, and its error said that it had been applied.

**Cause.** A delete's content hash has the terms of the stored analyzer, so that a proxy of an earlier release recognizes its resend. Those terms omit the marks, and some stop words, which the filter now distinguishes.

**Fix.** A keyed delete by filter also logs a marker with `FilterHash`, the hash of its revised filter. A call that finds an equal write compares that write's marker, and gets `ErrKeyReused` if it differs.
Without a marker, an earlier proxy has logged the write, under which the two filters have the same matches.

| Option | Why not |
| --- | --- |
| The revised filter in the content hash | An earlier proxy would refuse a true resend as a reused key, and its client would repeat the delete with a new one. |
| A marker per key | A refused attempt also leaves its marker, which would then describe another attempt's write. The marker's prefix is therefore the hash of one attempt's request ID. |

Neither was built. An unkeyed delete was never reported as applied: it is refused with "wrote nothing", or succeeds if its own filter has no match.
But that refusal admitted the next call with its hash on the connection, which could be the resend of the other delete. The connection's history now includes `FilterHash`.

**Tests.** `TestKeyedDeleteIsComparedWithTheFilterHashOfTheLoggedAttempt`, `TestFilterHashDistinguishesMarksAndSurvivesAnAddedField`, `TestRefusedDeleteDoesNotAdmitTheResendOfOneWithOtherMarks`,
and on real processes `TestKeyedDeleteOfARevisedFieldIsRecognizedBesideAPreviousRelease`.

**Cost.** One more request ID in each log that a page of a keyed delete writes, and two more lookups for its repetition.

**Remains.** A proxy before 0.8.0 cannot distinguish the two filters. It answers a reused key as a repetition, with an unknown outcome if a row matches.
