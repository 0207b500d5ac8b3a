# BUG-770: the error of an unknown outcome said "write was not logged"

**Finder.** An independent tester (a model) of the core.

**Symptom.** The message had that text although rows were applied. Its code was right.

**Cause.** It quotes the error of the last attempt in one log, whose text described the whole write.

**Fix.** That text now describes the attempt. A partial delete by filter says that the quoted error is that of its next page.

**Test.** `TestWriteIsRetryableOnlyIfNoLogCanHaveAcceptedAnyPart` fails without it.

**Cost.** None.
