# One cluster time, with gaps

In 0.6.0 each proxy stamped and filtered rows by its wall clock. Removal followed a stored clock per collection, to which each successful swap added at most 1.1 times the elapsed time.
That lost time at each failed, late or skipped swap, so expired rows returned ([BUG-2206](../bugs/bug-2206-expired-rows-return-after-undrop.md) to 2209). It also trusted wall clocks when a TTL was set again
([BUG-2801](../bugs/bug-2801-wrong-clocks-remove-live-rows.md)), and in every read ([BUG-2813](../bugs/bug-2813-wrong-proxy-clock-changes-reads.md)).

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Keep each collection's clock in the leader's memory | It fixes the lost time, and no wrong clock. It remains as the limit beside earlier proxies. |
| Lift the cap if the proxy's and the leader's clocks agree | They can share a wrong time source. The call that turns a TTL off to save the rows would then remove them. |
| A logical clock that only the leader's monotonic time advances | After an outage of a day, sessions of an hour would be readable again. Its stamps also lag for good, so a proxy of 0.6.0 would hide new rows at once. |
| The same, but stepping ahead only at a start of all nodes | A host that starts with a wrong clock and is corrected a minute later would hide rows for good. |
| The store's `Date` header | It has whole seconds, differs between a store's hosts, and makes one more machine able to hide every row. |
| The median of the wall clocks, and a list of its unmeasured steps | Chosen. With correct clocks it equals the wall clock, so a mixed cluster and a rollback behave as before. |

## Design

Reads and stamps need the best estimate, and a wrong one is undone with the clocks. Removals and purges need a lower bound of a row's age: they walk back from the present and skip each gap.
So the expiry clock is a function of the cluster time and the TTL, and no swap has anything to count. A gap stops mattering one TTL after its end, so a jump needs no catch-up of 10%, which removed rows early.
Outages keep that catch-up. The first version had none, and an independent tester (a model) noted that one night without a cluster would then revive rows at any TTL change of the next 30 days, for a TTL of that length.

Nodes call the leader, because only the caller can bound the delay of a reading. A time in reports or directives would be wrong by the length of any pause.
A reading is relative to the leader's monotonic clock, so a silent node's stays valid. A new leader keeps the time that it followed as a standby for 6 s, until the readings have arrived. One without such a time uses each reading at once.

A proxy of 0.6.0 stamps by its own clock, at least with the stored expiry clock. When that clock steps over a gap, such a proxy's recent rows could fall below the cutoff.
The earlier rate limit therefore applies while any proxy sends no readings. A term grants each clock one interval at its start.
The first version also granted that to a TTL that had just been set, so a leader whose clock was ahead could remove live rows if the TTL was lowered at once. A stricter test found that.

## Clocks that are ahead for longer than a TTL

In 0.7.0 the stored clock followed them one TTL after the gap. It cannot step back, because its cutoff has removed rows, and proxies stamp no row below it. So after the correction new rows expired late by the whole error.
An independent tester (a model) saw that on a build with a patched clock. 0.6.0's cap of 10% had bounded it.

| Option | Result |
| --- | --- |
| Let the stored clock run on while the cluster time is below it | Rejected by reasoning: a proxy without routing would stamp rows below the cutoff, and so lose them. |
| An offset per collection, which proxies add to the cluster time | Rejected by reasoning: if the step back was the error, its correction hides live rows until every proxy has dropped the offset. |
| The lower of the computed clock and the cap of 10%, for ten times a gap's length | Chosen. In a simulation with a TTL of 20 s and clocks a day ahead for 2 minutes, new rows are late by under 12 s instead of a day. |

The computed clock still keeps the catch-up from removing a live row, and a change of the TTL still uses it without the cap, so no expired row returns. The cost is storage: after a real step or outage,
expired rows are hidden on time, but removed late for ten times its length. A right step ahead and a wrong one look equal until the correction, so any rule that ever follows the first also follows the second.

## What remains

- If most clocks are wrong, reads are wrong while they are. Nothing else in the cluster knows the time.
- If they are ahead for longer than a TTL, the stored clock gains a tenth of the further time, and all of the error if the TTL is changed. New rows expire that much late after the correction.
- An outage of every coordinator equals a jump of every clock during their restart. As in 0.6.0, two intervals of it are trusted at once and the rest at 10%, so such a jump removes older rows that much early unless it is corrected.
  Until a real outage is trusted, rows return if the TTL is raised.
- After a rollback to 0.6.0 and another upgrade, the time in between is a gap unless a TTL was in force. That delays purges by at most one retention.
- A drift of 0.1% and one step of 1 s count as elapsed time.
- If etcd is lost together with every coordinator, the gap starts at the latest stored expiry clock. Without a TTL in force there is none.
- A proxy that starts just as the leader fails uses its wall clock until the next leader answers.
