# Log takeover and deduplication

## Problem

Writes must resume within 4 s of a kill, of which detection takes up to 1.5 s, and a planned restart should pause them
for a few PUTs. No retry may be applied twice.

## Measurements

Time from the new assignment to the next acknowledged write. Real code on simulated time, store latency lognormal with
p50 15 ms and p99 120 ms, 40 takeovers each.

| previous owner | median | maximum |
| --- | --- | --- |
| releases | 84 ms | 191 ms |
| killed | 1.22 s | 1.43 s |
| paused | 1.72 s | 1.93 s |

One run on a real local cluster (emulator at the same latencies, 4 logs, host load 40 on 32 cores) had takeovers of 77 to
317 ms after a release, 1.2 to 1.3 s after a kill and 1.7 to 2.0 s after a pause. The slowest write through pymilvus
took 3.4 s, with detection, apart from a 7 s bucket outage. No write or strong read failed, and the final count was exact.

## Decisions

- **The successor waits for the release.** Both owners get the new assignment at once, so the fence would often beat
  the release and cost the 1.1 s lease wait. A two-phase assignment would add state to the coordinator. Instead the
  successor asks the node named in the ownership key, for up to 500 ms. The address is in the key because a node that
  has just started never saw the previous assignment. The cost is the 500 ms in the last row. The real run
  moved a log while etcd was paused, and succeeded only because the key's read used up the 500 ms. A fence that beats the
  release would then stop writes until etcd returns, so the successor now also waits if that read fails at once.
- **A fence is recognized by its size.** A trim needs no read, and a probe needs no decoding. A list of fences in the
  trim record would need the owner and the coordinator to write one record.
- **A probe during a PUT checks two sequences.** A 404 at the owner's own sequence proves nothing then: the chunk may
  have arrived and been trimmed, with the successor's fence after it. `TestProbeDuringAPutAlsoChecksTheNextSequence`
  fails with one probe.
- **An absent ownership key confirms nothing, and no value is written twice.** Otherwise a wiped etcd, or a late
  duplicate of a write, could restore the value that a fenced owner remembers.
- **The seen sequence is checked on first attempts too.** A delayed first attempt can arrive after its own retry was
  logged and evicted. The owner's refusal carries its end, so a client with no unanswered attempt just tries again.
- **The table is loaded in the background.** Only retries wait for it. It covers 256 chunks, so a client refreshes a
  seen sequence that is over 250 ms old; the same call returns the backpressure state.

## Testing

14 deliberate faults (such as deleting fences, skipping each trim check, counting the lease from the PUT's completion)
were each caught by a rule's test. 150 seeds of the random fault test passed.

Under `-race`, the random fault test crashed in the race runtime in 5 of 5 runs. In Go 1.26 all timers of a synctest
bubble share one race context, and a timer that is already expired fires on its creator's thread. The package's tests
therefore run with `GOMAXPROCS` 1.
