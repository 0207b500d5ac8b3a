# BUG-2502: a proxy refused a new user unless its first call was `Connect`

**Finder.** An independent tester (a model) of the release 0.6.0.

**Symptom.** A client reconnected to another proxy within 2 s of its user's creation, and 5 of 6 queries got `UNAUTHENTICATED`.

**Cause.** Any other call with an unknown name was refused on the read loop, which cannot read the bucket.

**Fix.** Every call with an unverified login is verified off the read loop. See [the design](../protocol/failed-logins.md).

**Test.** `TestNewUserNeedsNoConnectOnAnotherProxy`.

**Cost.** An unknown name causes a read of the bucket, at most 20 per second and proxy after a burst of 100.
