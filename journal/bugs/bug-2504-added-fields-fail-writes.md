# BUG-2504: writes failed while several dynamic keys became fields

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** 9 of 96 upserts of pymilvus raised status 109.

**Cause.** The SDK builds a refused request again only once, and the next field outdated that one too.

**Fix.** If a connection has had status 109 for the same keys and vectors, and no log has the call, the proxy moves the values into their fields. See [the design](../protocol/refused-resends.md). A second refusal remains if a value does not fit, if the two requests take different connections, and for Java and Go without a dynamic field (BUG-3101).

**Test.** `TestPutThatASecondFieldHasOutdatedIsAdaptedInsteadOfRefusedAgain` and `TestMaskedValueIsMovedOnlyIfItFitsItsField`.

**Cost.** A hash of the keys and vectors of each outdated request.
