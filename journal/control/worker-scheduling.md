# Keeping background work away from searches and the log

Problem: workers share hosts with query nodes, and share a process with the log owner. Conversion wants
every idle core, and must give it back at once.

## Thread priority

Go has no goroutine priorities, and a process-wide nice value would also slow the log owner. So CPU work
runs in jobs, each on a locked thread that raises its own nice value. An unprivileged thread cannot lower
the value again, so the thread ends with the job. The main thread cannot end; a job that lands on it
holds it while starting on another.

The risk is priority inversion: a stop-the-world pause waits for the low-priority threads. A scratch
program measured both sides on one core of a busy 32-core AMD EPYC host. One process served a request
of a million multiply-adds every 2 ms. Another ran two busy threads and timed a stop-the-world
call every 50 ms (about 55 samples, so its maximum is given). Range of three alternated 3 s runs:

| Nice | Request p50 | Request p99 | Pause p50 | Pause maximum |
| --- | --- | --- | --- | --- |
| 0 | 589–632 ms (overloaded) | 977–1,020 ms | 0.4–1.0 ms | 5–10 ms |
| 10 | 2.2–2.3 ms | 6.5–7.3 ms | 1.2–1.4 ms | 7–14 ms |
| 19 | 1.9–2.4 ms | 6.9–7.1 ms | 1.2–1.6 ms | 11–15 ms |

The expectation was that 19 would protect requests better and lengthen pauses much more. Neither showed.
Background tasks use 10, which keeps about a tenth of a normal thread's share on a saturated host, so
conversion still finishes. Flushes use 5, because a starved flush turns into refused writes; that value
was not measured. Neither was the effect in a whole cluster.

A 64 MiB copy or checksum is one assembly call that the runtime cannot preempt, so a pause would wait
for all of it. Both are done in parts.

## Two classes

Flushes and other tasks have separate task limits and thread pools, each of half of `GOMAXPROCS`. The
one resource that they share is a codebook in the file cache, whose download a second reader waits for.
A paced download would let a paused conversion block a flush, so a codebook is downloaded first and
charged to the budget afterwards.

## Merging by list

A heap merge of the inputs needs each to be sorted under the output codebook, which does not hold for a
flush, an unindexed segment or a new codebook. A counting sort of row addresses handles all four cases in
one code path, reads no vector, and costs 8 bytes per row. For sorted inputs the gather is still
sequential in each mapped file. With 4 threads and no store, one task flushes 437,000 to 474,000 rows/s
and converts 420,000 to 695,000 (`BenchmarkTask`).

Cutting only at list boundaries would put a million identical vectors in one segment, so a list is split
when no boundary is within half a segment.

## Sampling for training

One request per sampled row is too many, and a few long ranges would sample a few lists, because rows
are sorted by list. The sample takes adjacent rows from a random offset in each of at most 8,192 equal
intervals. When it needs a quarter of the rows or more, it reads 4 MiB ranges and picks single rows. The
effect of adjacent rows on recall was not measured.

## Scheduler groups

The nice values above protect nothing outside the process: with autogroups, each session is a group of the same weight. A C program
measured three processes that each serve a 0.3 ms request about every millisecond, beside three busy processes, on three cores (Linux 7.3,
a busy host). Each cell is the range of the three servers' p99 in two runs of 1.5 s.

| Busy processes | Own sessions | One session |
| --- | --- | --- |
| None | 0.44–0.60 ms | |
| Thread at nice 10 | 4.0–5.5 ms | 0.41–7.3 ms |
| Thread with `SCHED_IDLE` | 4.3–6.1 ms | 0.41–0.47 ms |
| Group at nice 3 | 0.41–0.51 ms in one run; 105–110 ms in the other, for an unknown reason | |
| Group at nice 5 | 0.41–0.48 ms | |
| Group at nice 10 | 0.42–1.2 ms | |
| Group at nice 19 | 0.41–0.45 ms | |

The expectation was that `SCHED_IDLE` would be enough. It works only inside one group, which no deployment with services or containers has,
and it would let a saturated host stall a log owner's stop-the-world pauses. So the local cluster lowers the groups, and the servers do not:
a server cannot know who else is in its session. Log owners and the store get 3, because they flush and transfer but also acknowledge writes.
The effect on a full-size cluster was not measured by itself.
