# BUG-3420: three inputs were decoded outside a call's reservation

**Finder.** A developer (a model), with the [test of the limits](../protocol/request-memory.md#the-test-of-the-limits). It was not run on a cluster.

**Symptom.** A call allocated up to 34 times its reservation. A request of 64 MiB could so take several GiB.

**Cause and fix.**

| Input | Cause | Fix |
| --- | --- | --- |
| JSON in a filter template | It was decoded before the parser counted its elements, and an unused one was never counted. | A scan counts the values, for the limit and for a reservation. |
| `params` of a search, a ranker or an index, and `weights` | Each was decoded at any size. | The text may have 64 KiB. |
| A request below 16 KiB | It was not scanned, although 2 bytes encode a message of over 100. | Only one of at most 1 KiB is exempt. |

**Tests.** `TestLongJSONTextsAreRefusedBeforeTheyAreDecoded`, `TestReadsAtTheirLimitsStayWithinTheirReservations`, `TestLargeFieldOfAnyRequestStaysWithinItsReservation`.

**Cost.** That of the scan, in the entry above. An inline search is not scanned.
