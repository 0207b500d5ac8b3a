# A model test crosses each call with each change of the catalog

**Problem.** 1.1 million recorded operations under 1,826 random faults missed the losses that testers later found by reading (BUG-2001 to 2007, 2210). Each needs one part of a call to be late, one particular change of the catalog, and a write in between. Random faults almost never arrange all three.

**Design.** `TestEachCallHasOneOrderWithEachCatalogChange` enumerates them on real processes: 7 kinds of write, a snapshot and an export; 8 changes; and the points at which the call can wait. That makes 192 cases.
A relay holds one proxy's bytes before a token, in a read, or before one log's append. A lost response and its resend are a further point, and a snapshot waits in its flush.
Meanwhile another client moves a third of the rows, changes the catalog, reads, moves another third, and reads. For each key, the model must find one position of the delayed call that explains all three reads. A refused call has none, and one with an unknown outcome may have none. The seed selects the keys and the delayed log.

**On 0.6.0's servers,** 11 cases fail: eight of a late part, two of a resend that is reported as refused, and the snapshot beside a partition's drop. The export was not tried with 0.6.0's `seguectl`.

| Wrong guess | What happened |
| --- | --- |
| Pausing the workers delays a snapshot's flush. | It does, but that case passed on 0.6.0, probably because the flush then included the later move. Refusing the uploads of data files shows the loss. |
| An export may fail only after a release. | It also fails, by name, after an added field, since its file has one schema. |

**Beside earlier releases.** A second test sends a seeded sample of the cases through a current proxy, while every node but the proxies restarts from the previous release and back.

**Not covered.** A lagging replica (BUG-2201), two changes in one call, and a TTL short enough to expire rows. `TestResendAfterACatalogChangeIsNeitherAppliedAgainNorRefused` has the resends of each SDK.

**Cost.** 70 to 90 s on a busy host in four clusters; it now uses six.
