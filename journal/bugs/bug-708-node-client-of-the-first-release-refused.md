# BUG-708: equal writes of a Node client that had connected to fe14de3 were refused

A fix of [BUG-111](bug-111-unkeyed-resends.md) caused it; no release had it.

**Finder.** An independent tester (a model) of that fix.

**Symptom.** After an upgrade, 3 or 4 equal inserts got an unknown outcome at each renewal of the connection, without any fault.

**Cause.** Node closed a drained connection before it acknowledged the last PING, so that write had no delivery notice. With an identifier from fe14de3, a call has no call key, and equal calls share a hash.

**Fix.** That of BUG-765, after which Node acknowledges the PING. The tester's script then had no error and no duplicate in two runs, one with restarts of the proxies.

**Failed attempt.** Exempting calls without a call key from the lookup ended the refusals, but the script stored 2 of 2,337 rows twice. `TestResendOfNodeWithAnIdentifierOfTheFirstReleaseChangesNoRow` fails with that exemption.

**Test.** `test_connection_renewal.py` with `equal_inserts.js`, which gets the refusal without that fix.

**Cost.** That of BUG-765.
