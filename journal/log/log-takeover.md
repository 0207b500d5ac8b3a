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

## The resulting rules

### Ownership

A node that is assigned a log:

1. asks the previous owner, whom a key in etcd or the previous assignment names, for a handover;
2. [claims](../bugs/bug-1140-chunk-lost-before-its-stored-end.md#second-fix-claims) the end unless that owner has stated it, and writes a **fence** chunk there. Fences are never deleted, so the previous owner's next PUT fails however long it was paused;
3. lists above the fence, and reads the trim point and a live manifest. If any is above the fence, the key was free only because its chunk was trimmed
   or lost, and the node starts again there;
4. writes the ownership key and the stored end, outlasts the previous owner's lease and reads its fence again, unless that owner has handed over or written a **release** chunk;
5. states the end, and acknowledges writes.

In a handover, the owner states the end until its successor does, so strong reads do not wait. If the bucket is down, it does so for as long as etcd renews its lease.

A takeover after a crash takes about 30 times the bucket's latency if that exceeds 2 s.
Above 5 s, a log accepts no write.

### Read index

A read index is an end above every write that was acknowledged before it was requested. A strong read waits until its replica has applied one. A
replica serves other reads while it has applied one that is under 4 s old.

An owner states the end under a lease of 1 s, from the start of a request that confirmed its ownership: a chunk's PUT, a probe that finds no foreign chunk,
or a read of an ownership key that is unchanged since before such a probe. So either the bucket or etcd sustains the lease. etcd counts only while the owner
follows a leader and the bucket lists it as the log's owner. A new etcd waits until that list is empty. A fence can be lost, so once the
lease has expired, a PUT or probe counts only if the key is unchanged or the bucket has no sign of a later chunk. Otherwise the write's outcome is unknown.

Without an owner, a reader finds the end in the bucket: the first of two consecutive keys that GET finds absent, if a later read of the trim
point is not above it. A listing and the stored end show the chunks beyond a gap. Fences at the end are left out.

| Down | Reads | Writes |
| --- | --- | --- |
| Coordinator | Continue | Continue until the unflushed limit |
| etcd | Continue | Continue; a takeover from a crashed owner waits |
| Bucket | Continue | Refused after 3 s |
| Owner | Continue | Wait for the takeover |
| Bucket, for the owner alone | Continue | Refused for about 35 s, until the log moves. That node gets no log until it reaches the bucket, and none for balance for 10 minutes. |
| Bucket, and also etcd, a coordinator or the owner | Strong reads fail within 1 s, others after 4 s | Refused |

These times count from the start of the outage. The proxy retries a read before it returns the error.
