# BUG-311: reads run past their deadline

**Finder:** independent testers (models) of stress and of reads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A list of 50,000 arrays occupied the query nodes long after its timeout. | Comparisons of arrays, and arithmetic, reported no work to the checkpoint. | They do. |
| pymilvus repeated a read of over 30 s without end. | The timeout was `UNAVAILABLE`. | It is `DEADLINE_EXCEEDED`, and the attempts of a query share it. |
| `like` between two constants occupied a proxy. | The parser folded it without a bound, also after an error. | Quadratic folding has a limit of 1,048,576 steps per filter. |

**Tests:** `TestListsOfArraysAndArithmeticStopWithinOneRow`, `TestReadTimeoutHasACodeThatNoSDKRetries`, `TestFoldingOfConstantsIsBounded`.
`TestReadFailsInsteadOfReturningAPartialResult` now expects the new class of the timeout.

**Cost.** An SDK no longer repeats a read whose only replica was silent for 30 s. No attempt failed, and nothing remains.
