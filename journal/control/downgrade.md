# The downgrade

## Problem

After `finalize` there was no way back but an export and an import. Conversion already selects every file whose version
differs from the write generation, so the missing parts were a state of the gate, and a proof that nothing newer can appear later.

## The stored state

| Option | What d58eb88 does with it |
| --- | --- |
| A new field or state | Ignores it and keeps writing version 2, so the downgrade would end with newer records in the log |
| `armed` with target 1 | Commits generation 1 at once, with version 2 files present |
| `proposed` with target 65,537 | Cancels it like any proposal that it cannot follow. Chosen. |

`generation` stays 2 until the last swap, so generation 1 binaries are refused by the rule that they already have.

## Late records

Reversing the upgrade's rule would be wrong. That waits 2 s after the last proxy has reported the new generation, and a later
old record is harmless. A paused proxy that logs version 2 after a downgrade stops every generation 1 replica of the shard.

So owners refuse a record that is newer than their gate's write generation, and the leader takes the logs' ends from a barrier, in which each owner reads the
gate and drains its queue. A successor reads the gate after its fence. The refusal comes after the lookup of the request ID, so
a resend of a logged write still succeeds. To the proxy it is a conflict after which it reads the gate and encodes again; clients see nothing.

A first design had the barrier's response prove that the owner enforces this, and listed the nodes again after the swap. Neither is needed:
an owner of d58eb88 also reads the gate in its barrier, and thereby cancels the downgrade, and the last swap requires an unchanged proposal number.
The listing only gives a clear refusal.

Owners also log padding records for delivery notices, in the highest version that they have seen. That version is now limited by the gate too.

## Late files

A manifest swap with an unknown outcome could publish a version 2 file after the last check. The downgrade waits, like the conversion, until garbage
collection has deleted every file that was unreferenced after the last newer task, and collection already resolves pending swaps before it deletes.
It treated a collection as clean for any generation up to `converted_generation`, which is 1 from the first swap; during a downgrade that value now counts as 0.

Snapshots are immutable, so a newer one blocks the end. Refusing the start instead would make the operator drop the snapshots hours earlier than necessary.

## Runs under faults

`verify --downgrade --duration 30s`, three seeds at once, on a host with a load average above 100. Seeds 743509597 and 743509598 passed, with 26 and 39 faults. **Seed 743509596 failed on
liveness:** its downgrade had not finished after the stage's 3 minutes. It had no wrong row in 77 faults. With `--split-rows=400` that cluster had 1,500 segments, and a compaction pressure of 1.8. All but 2,016 bytes were converted after 90 s; in
the rest of the time, the workers ran only merges and reassignments. Its conversion to generation 2, on about half the rows, had taken 92 s. So the last files of a conversion could wait for as long as compaction was behind; [load-rewrites.md](load-rewrites.md) has the fix.
The run also reported newer files, because the check ran although the stage had failed; it no longer does. A review found that these runs did not poll the gate's state during the downgrade; one further seed passed with that check.

One `roundtrip` of 500,000 rows under 600 searches/s and 2,000 written rows/s, on that host, was valid, with no failed search or retry. The conversion took 36 s and the downgrade 32 s. The worst window, 87 ms
against a baseline of 22, was at the restarts. The scenario has not run at its full size.
