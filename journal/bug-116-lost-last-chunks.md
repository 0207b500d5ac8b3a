# BUG-116: The loss of a log's last chunks was silent

**Finder:** an independent tester (a model) of the documented limits.

**Symptom.** Three chunks, 10 s old, were deleted while the nodes were down. Strong reads then lacked acknowledged rows, and neither `check` nor `repair` found damage.

**Cause.** The only second record of a log's end was in the leader's memory.

**Fix.** The owner stores the end in `shadows/log-ends/<log>` every 2 s while it advances, and when it gives up the log. A second tester (a model) showed that the first fix lacked that last write. Each search for the end in the bucket starts there, so a takeover, a reader and
`check` all meet the gap. Earlier releases ignore the object, and an outdated one is still a lower bound.

**Tests.** `TestStoredEndRevealsLostLastChunks`, `TestOwnerStoresTheEndWhenItStops`.

**Cost.** One GET and one PUT every 2 s for each log that is written.

**Remains.** The chunks of a crashed owner's last 2 s are covered only by the leader's memory. Without a second write before each acknowledgement, their loss leaves the same bucket as if they had never been written.
