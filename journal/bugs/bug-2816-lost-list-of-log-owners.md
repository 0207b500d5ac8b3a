# BUG-2816: a new etcd took a lost list of log owners for an empty one

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** After the loss or corruption of `bucket-names/~log-owners`, a new etcd waited for no owner, so a cut-off one could serve [stale reads](bug-219-stale-reads-on-replaced-etcd.md). Shown in a package test.

**Cause.** A moved bucket lacks that list too, so its absence meant consent.

**Fix.** An owner creates a marker beside the list before it renews through etcd. If the list is corrupt, or missing beside the marker, every log has the owner `unknown`. The log's next owner replaces that entry, and otherwise `declare-dead unknown` removes it.
A move deletes both objects. Earlier releases wait for such an entry once it is stored.

| Rejected, by reasoning | Why |
| --- | --- |
| Refuse only while the list is missing | The next takeover of one log creates a list that lacks the others. |
| A missing list is unknown whenever the bucket has a name | Clusters of d58eb88 have names and no list, and would need an operator at a start on an empty etcd. |
| A flag in the cluster record | It is copied in a move. |

**Test.** `TestNewEtcdWaitsForTheOwnersOfALostList` and `TestNewEtcdWaitsForNoOwnerOfAMovedBucket`.

**Cost.** One GET after each takeover, beside another one.

## Open: an etcd that is restored from its own data

`TestKnownBugRestoredEtcdWaitsForNoLogOwner` shows it. No fix was built, for lack of time.

etcd's revision in the bucket would reveal a snapshot that precedes the stored revision. A regression would then have to replace etcd's ID, and every running node would have to adopt the new one.
It cannot reveal a snapshot from after the zone lost the bucket: that etcd answers as the original would. A nonce for each term is in every snapshot taken during the term.
A false declaration and a cloned disk have no fix, and a list that is rolled back is not noticed.
