# BUG-688: a failed reload of a certificate logged nothing

**Finder.** An independent tester (a model) of the operator's tools, by reading.

**Symptom.** After a renewal with an unreadable or wrong key file, a node kept its previous certificate without any sign, until that expired.

**Cause.** The error of the reload was discarded, because the two files differ for a moment during every renewal.

**Fix.** The node logs a warning, once for consecutive failures with the same error. Its logger is now the default of the process.

**Test.** `TestFailedCertificateReloadIsLoggedOnce`.

**Cost.** A handshake during a correct renewal can cause a warning. Messages that libraries write with package `log` are now JSON, at level INFO.
