# BUG-826: a new owner lacks the request IDs in a lost or corrupt object

**Finder.** A developer (a model), as the remainder of BUG-825.

**Symptom.** A request archive, or a flushed but untrimmed chunk without a checkpoint, is lost or corrupt when the log changes its owner. A keyed resend of one of its requests is logged again.

**Cause.** That object and the previous owner's memory had the only copies of the IDs. The successor skips the object.

**Failed attempt.** The recovery failed on a corrupt archive, so that the owner refused what it could not deduplicate. The owner cannot distinguish a keyed first attempt from a resend,
so that stops every keyed write to the log: `TestCorruptArchiveDoesNotStopResendableWrites` timed out on an ID of an intact archive. It also misses a lost archive, which looks like an expired one.

**Fix.** The leader writes each archive twice, so one lost or corrupt archive costs nothing. If IDs are still missing, the owner refuses a resendable request whose ID it does not find, and each such lookup.
The failed attempt had refused known IDs too, and without an end. Now the owner reads the faulty objects again twice a second, and the refusal ends with their return, or after the resend window.

| Question | Choice | Why |
| --- | --- | --- |
| Where is the copy? | `trim/request-copies/` | `seguectl check` of d58eb88 decodes everything under `shadows/` as a record. |
| How is the refusal sent? | A new outcome | A proxy of d58eb88 takes `BACKPRESSURE` in a lookup for "not logged", and repeats `NOT_OWNER` for 15 s. It treats an unknown outcome as a final refusal. |
| How does the next owner learn of a lost chunk? | The chunk is not trimmed for 5 minutes | An archive cannot state a gap. A reserved ID could, but an idle log keeps its archives, and would refuse after every takeover. For that reason the owner also deletes a corrupt archive after the window. |
| Is a missing archive a loss? | Not if its copy is missing too | A counter of the expired range would tell, but a leader of d58eb88 deletes archives without raising it. Each upgrade would then begin with 5 minutes of refusals. |
| A second copy of each chunk's IDs? | No | It needs a PUT before each acknowledgement. A checkpoint already covers all but the last 256 chunks of each term. |

**Tests.** `lost_ids_test.go` replaces the expected failure. It covers either copy of an archive, the refusal and its end, a restored object, and a trim and a second takeover during the refusal.

**A false alarm that stays.** Three cases of the damage matrix failed at first. Its setup trimmed without archives, as the releases before d58eb88 did, and then lost the trim point. That equals the loss of
flushed chunks, so the owner refused, and the trim point's repair waited 5 minutes. The setup now archives like a leader. A real bucket is exposed only until its first trim under d58eb88 or later.

**Cost.** Counted from the code: one more LIST, PUT and DELETE per trim, and one more LIST and GET per takeover, each beside an existing request except the GET. None per write.

**Together with the check of every unkeyed gRPC write.** Since [BUG-111](bug-111-unkeyed-resends.md#one-rule-for-every-unkeyed-grpc-write), the refusal stops every gRPC write to the log, except Go's unkeyed first attempts. Its lookups miss no lost ID:
a batched one rules a request out only with `CONFLICT`, which an owner that lacks IDs never sends (`TestNoLookupRulesOutALostRequest`). But `seguectl repair` saw only unflushed chunks. For a flushed chunk or an archive it reported no damage,
and the operator had to wait 5 minutes. It now lists those objects, and `--yes` gives their IDs up (`TestRepairEndsTheRefusalOfResendableRequests`, `TestRepairEndsTheRefusalOfWritesAfterTheLossOfRequestIDs`).

Counting the 5 minutes from the lost chunk's own time would often end the refusal at once, but chunks have no time. A listing's `LastModified` of the next chunk and of the new fence would give one without a new format.
That was examined, and not built. A chunk that is a second old and one that is an hour old differ only by that wall clock, so a jump of the store's clock would apply a resend twice. It also shortens nothing after a crash under load, when the chunks without a checkpoint are seconds old.

[BUG-2823](bug-2823-refusal-after-lost-request-ids.md) later bounded a chunk's age without a wall clock.

**What remains.** The loss of both copies, and of the one copy that a leader of d58eb88 writes. The requests of a chunk that a repair has replaced with a fence count as new.
