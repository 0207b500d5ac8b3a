# Lead: large writes under `--max-write-bytes 40000`

**Finder.** An independent tester (a model) gave the lead, and a developer (a model) examined it.

**Symptom.** A setup with that flag stalled for five minutes.

**Attempt.** On a standalone node with the flag, 60 REST upserts of 3,000 rows, each above the limit, ran beside 0, 1 and 4 continuous writers of single rows. 60, 5 and 2 succeeded. The others were refused with the limit in the message. None hung.

**Result.** A write above the limit is admitted only while no other is in progress, so a steady load can starve it while an SDK retries. That is the flag's documented refusal, and the default of 256 MiB is twice the largest write. The stall itself was not reproduced. Nothing was changed.
