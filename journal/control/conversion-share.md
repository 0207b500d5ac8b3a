# Merges that starved the conversion

**Problem.** Three seeds of `verify` (6104000 to 6104002), together on a few cores, did not convert within 3 minutes. The leader had committed about 700 merges for the run count, and 25 conversions.

A simulation of the real scheduler reproduced that with 32 shards, 4 slots, tasks of 2 s and a tiny flush every 4 s: 552 merges and 13 conversions, in 205 s. The conversion's own tasks need 48 s.

## Causes

1. A merge of tiny runs had the priority of a merge above the run limit. No limit requires it, and frequent flushes can need every slot for it. It now comes last, after the conversion.
2. A task releases its slot before its commit, but counted towards the conversion's share until after it. So a merge took that slot each time, and the conversion waited for the next one. The share now counts slots, and is rounded up.
3. A merge with one tiny old run [counts towards the share](load-rewrites.md#the-last-files-of-a-conversion), and left the shard's other small old runs to a further task. It now takes up to a full segment of them.

| Change | Conversion in the simulation |
| --- | --- |
| None | 205 s |
| 1 | 80 s |
| 3 | 205 s |
| 1 and 3 | 58 s |

Change 2 matters while merges above the limit need every slot: a second simulation then starts 9 conversions in 40 s instead of 7, of 10 possible.

With all three, the same seeds passed together at a host load of about 330 on 32 cores, and converted in 75, 64 and 36 s. That run has no counterpart without the changes. On 3 or 4 pinned cores of such a host, the seeds
fail on liveness before the conversion begins, and on 3 cores the previous release does too.

**Wrong guess.** The third cause was the only suspect, since it was the newest code. Alone it gains nothing.

**Not chosen.** Planning the conversion of small runs before the merges. A conversion can wait for the operator's limit or for memory, and its runs must stay mergeable meanwhile.
