# BUG-826: a new owner lacks the request IDs in a lost or corrupt object (open)

**Finder.** A developer (a model), as the remainder of BUG-825.

**Symptom.** A request archive, or a flushed but untrimmed chunk without a checkpoint, is lost or corrupt when the log changes its owner. A keyed resend of one of its requests is logged again.

**Cause.** That object and the previous owner's memory had the only copies of the IDs. The successor skips the object.

**Failed attempt.** The recovery failed on a corrupt archive, so that the owner refused what it could not deduplicate. The owner cannot distinguish a keyed first attempt from a resend,
so that stops every keyed write to the log: `TestCorruptArchiveDoesNotStopResendableWrites` timed out on an ID of an intact archive. It also misses a lost archive, which looks like an expired one.
A second stored copy of each ID was not tried.

**Test.** `TestKnownBugSuccessorForgetsTheRequestIDsOfACorruptObject` is an expected failure for an archive and for a chunk.

**Cost.** None, since nothing changed.
