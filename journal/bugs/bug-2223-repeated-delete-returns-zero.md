# BUG-2223: the repetition of a keyed delete by filter returned the count 0

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** The first call deleted 5 rows.

**Cause.** The log had only the request's ID, and no row matched any more.

**Fix.** A keyed delete by filter that completes logs a further request ID, which is a hash of the call and then the count. A repetition returns that count, or an unknown outcome if it is absent. Request IDs and records are unchanged, and older owners store it like any other.

**Failed attempt.** The count was first a notice, which needs no PUT. `TestKeyOfAnotherCallIsRefusedAlsoAfterATakeover` kills the proxy and the owner before the notice's chunk, and the repetition failed.

**Remains.** A resend without a key counts only its own rows, since it can equal a new call.

**Test.** `TestRepeatedDeleteByFilterReturnsItsCountAlsoAfterARelease`.

**Cost.** One more commit for each keyed delete by filter. If the first attempt was interrupted, or went through an earlier release, the repetition reports an unknown outcome where it used to succeed.
