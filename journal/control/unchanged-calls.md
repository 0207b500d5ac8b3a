# Which catalog calls the history keeps

[BUG-103](../bugs/bug-103-late-catalog-calls.md) stored only calls that change something, until their responses had arrived, and at most 16,384 of them.
Each of those three limits let a resend undo a later change.

## Calls that change nothing

The earlier argument was that such a resend equals a call whose first attempt was lost on its way. That is true, but the leader can tell them apart, and a drop-if-exists
at the start of a job is common ([BUG-2014](../bugs/bug-2014-resent-drop-removes-new-partition.md)). Such a call is now an entry that overtakes no other.

| Option | Result |
| --- | --- |
| Store it in the editor's slot, like a change | Rejected. Every client loads its collection at its start, and each load would hold the slot for two PUTs. |
| Keep it in memory until the next change | No PUT, but the crash of a machine with a proxy and the leader loses the response and the entry together. |
| Add it in the slot, and store it afterwards | Chosen. Concurrent calls share one swap. The call waits for at most 1 s and ignores a failure, so loads still succeed in a full bucket. |

Node's entries get no delivery notice, so an application that loads before each request would fill the history. Only the last 4,096 of these entries are kept.

## Marked resends

A balancer that terminates HTTP/2 acknowledges a response that it may then lose. Go marks each resend, so its entries now stay after their notice, and match only marked calls.
Omitting the notice instead would refuse the equal calls of pymilvus and Java for 10 minutes. Another hash for Go would miss a first attempt through 0.6.0.
A Go call whose first attempt failed for another reason is now refused if an equal call was overtaken in the last 10 minutes. Its repetition is unmarked, and applies.

## The size and the loss of the history

A full history refuses a change instead of forgetting one, which limits such calls to 27 per second. The history has a shadow, and a new leader continues from the later of the two.
That adds one sequential PUT to each change and each notice.

## Early purges

A resend needs the schema of its name's former collection, which an early purge keeps in `name-history`. A record above 128 KiB was omitted, and later releases could evict one.
Those records are now never evicted, and a purge is refused while they would exceed 512 KiB. Delaying every purge by 10 minutes was rejected, because a purge is the way to free a full bucket.
