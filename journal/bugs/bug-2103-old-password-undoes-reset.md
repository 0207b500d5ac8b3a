# BUG-2103: the holder of a replaced password undid its reset

**Finder.** An independent tester (a model) of the release 0.6.0.

**Symptom.** Within 2 s of the reset, `update_password` with the old password succeeded on another proxy, in 4 of 4 rounds.

**Cause.** That of [BUG-2102](bug-2102-revoked-administrator-restores-role.md). The call also set the password of a user who was dropped and created again.

**Fix.** The swap requires the hash against which the caller was verified.

**Test.** `TestReplacedPasswordChangesNothingThroughAnOutdatedProxy` and `TestOwnPasswordChangeSucceedsOnceAfterALostResponseOfTheStore`.

**Cost.** One more bcrypt comparison for each change of a password.
