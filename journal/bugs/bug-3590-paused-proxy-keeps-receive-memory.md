# BUG-3590: a paused proxy kept a log owner's receive memory

**Finder.** An independent tester (a model) of the fix of BUG-851. No release has the bug.

**Symptom.** A proxy was paused while it sent an append of 49 MB to an owner of 600 MiB. The owner refused all other writes above 256 KiB for 15 s.

**Cause.** The reservation of the announced bytes lasted until the connection timed out.

**Fix.** One reservation takes at most three quarters of the limit. If its message has not arrived after 1 s, it moves to a second limit of the same size.
A plain expiry would have removed the bound on a slow link, where every large message takes that long.

**Test.** `TestStalledSenderDoesNotKeepTheReceiveMemory`.

**Cost.** A timer per large append. Slow senders can hold twice the limit, and an oversized append is now received beside a quarter of it.

**Remains.** Several appends of a paused proxy can refuse others for 1 s. Two paused proxies can fill both limits.

**Result.** In one run each of the tester's script, 71 of 136 writes were refused before, and none of 135 after.
