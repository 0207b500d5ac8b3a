# BUG-2224: two writes with one key both applied after refused attempts

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** Each content had had an attempt that the log owner refused.

**Cause.** A lookup read only the key's latest marker, and an owner did not log a known marker again.

**Fix.** An owner logs a marker again if another of its key has displaced it. A lookup also reads the oldest marker.

**Test.** `TestKeyIsUsedOnceAfterRefusedAttemptsWithSeveralContents`.

**Cost.** One more call for a write whose key has a marker.
