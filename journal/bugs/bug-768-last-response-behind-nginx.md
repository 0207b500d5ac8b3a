# BUG-768: nginx discarded the last response of a drained connection

**Finder.** An independent tester (a model) of the fixes for resends.

**Symptom.** Behind `grpc_pass`, planned restarts gave 12 of 955 stored Node writes an unknown outcome. a3fa6a5 failed none.

**Cause.** The response was followed by a delivery PING, and at once by the end of the output. nginx logged "upstream prematurely closed connection".

**Fix.** The output ends after the PING's ACK, or after 3 s.

**Test.** `TestDrainedConnectionEndsItsOutputAfterTheACKOfItsDeliveryPing`.

**Cost.** A drain takes one round trip longer, or 3 s for a client that does not answer.
