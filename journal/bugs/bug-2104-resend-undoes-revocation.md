# BUG-2104: a resent call restored a revoked role, a replaced password or a dropped user

**Finder.** An independent tester (a model) of the release 0.6.0.

**Symptom.** A response was lost, another administrator reversed the change, and pymilvus's resend applied it again. Every call succeeded.

**Cause.** Changes of users bypass the leader, and so its history of calls.

**Fix.** The record has each call until its response is delivered. An equal call that would change the record is refused. See [the design](../protocol/access-record-history.md).

**Test.** `TestResendUndoesNoLaterChange`, `TestNewCallIsNotTakenForAResend`, `TestResentCreationOfADroppedUserIsRefusedOnce` and `TestRequestHashIgnoresPasswords`.

**Cost.** A second swap after a client's last change. For 10 minutes after a lost response and a reversal, the first equal call of each connection is refused after 2 s.
As for catalog calls, a balancer that terminates HTTP/2 can confirm a delivery that has not happened (BUG-103).
