# BUG-2834: a rehearsal's memory forecast was up to 58% too low

**Finder.** The developer (a model) of the [run with 250 million rows](../measurements/250-million-rows.md).

**Symptom.** A query node peaked at 4,999 MiB against a forecast of 2,873, and a worker at up to 1.67 times its forecast. So `finalize` could pass a cluster that does not fit.

**Cause.** Most of the query nodes' error was a leak, [BUG-3560](bug-3560-compactions-retain-old-segments.md). The forecast also lacked garbage, concurrent loads, and most of a rebuilt index: its copied columns, scalar indexes, ordered codes and 4-bit rows.
A worker's forecast was the peak of the tasks that happened to coincide.

**Fix.** The leak is gone, and the forecast is [a bound](../control/rehearsal.md#the-memory-forecast-is-a-bound) from the nodes' measured heaps and the planned tasks.

**Test.** `TestQueryNodeForecastIncludesARebuildAndGarbage`, `TestWorkerForecastIncludesTheTasksThatAShortRehearsalOmits`, `TestConcurrentTasksRaiseAForecastOnlyUpToTheLimit`,
`TestEstimatedPeakCoversEveryGoalOfTheHeapTuner`, `TestRebuildEstimateIncludesCopiedColumnsAndCompactRows`.

**Cost.** Each report of a query node reads the runtime's heap sizes, and visits its merged indexes.
