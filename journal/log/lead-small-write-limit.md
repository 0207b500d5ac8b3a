# Lead: large writes under `--max-write-bytes 40000`

**Finder.** An independent tester (a model) gave the lead, and a developer (a model) examined it.

**Symptom.** A setup with that flag stalled for five minutes.

**Attempt.** On a standalone node with the flag, 60 REST upserts of 3,000 rows, each above the limit, ran beside 0, 1 and 4 continuous writers of single rows. 60, 5 and 2 succeeded. The others were refused with the limit in the message. None hung.

**Result.** A write above the limit is admitted only while no other is in progress, so a steady load can starve it while an SDK retries. That is the flag's documented refusal, and the default of 256 MiB is twice the largest write. The stall itself was not reproduced. Nothing was changed.

**Later fix.** A write is now refused only if the earlier ones have reached the limit, whatever its own size. A queue in arrival order was not needed, and any wait before the token [loses deletes](../bugs/bug-320-write-window.md).
The writes in progress can exceed the limit by one write, whose rows the request memory already counts. `TestSmallWritesDoNotStarveOneAboveTheLimit` is the test.
