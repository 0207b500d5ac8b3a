# BUG-825: a trim dropped the request IDs of a lost or corrupt chunk

**Finder.** An independent tester (a model) of the journal's claims.

**Symptom.** One bit of an unflushed chunk was flipped. After a flush, a trim and a restart of the stream nodes, a keyed resend brought a deleted row back.

**Cause.** The flush read the owner's memory and noticed nothing. The leader then archived no ID for the chunk whose index it could not read.

**Fix.** If a chunk is missing, is corrupt, or has another writer than its successor, the leader gets the IDs from the owner's request table with `Log.GetRequestIDs`.
The trim fails and is repeated while the owner does not answer, for at most the 5 minutes of the resend window. A released owner answers `Unimplemented`, and the trim proceeds with a warning.
No stored format changes. BUG-826 remains.

**Rejected.** To have the owner store the chunk again. It keeps a flushed chunk's records for 5 s, but its IDs for 5 minutes.

**Tests.** `TestTrimArchivesTheRequestIDsOfAFaultyChunk`, `TestTrimOfALostChunkWaitsUntilASuccessorHasLoadedItsCheckpoint` and
`TestUnreachableOwnerDelaysOnlyTheTrimOfAFaultyChunkForTheResendWindow` fail without the fix. `TestReleasedOwnerDoesNotDelayTheTrimOfALostChunk` covers mixed releases.
The finder's case passes on real processes.

**Cost.** Counted from the code: one more GET for each archive, and for each range of chunks that a takeover reads in place of a checkpoint or before a gap.
One call to the owner for each archive with a faulty chunk.
