# BUG-2806: a copy without its bucket names was accepted

**Finder.** The project's own list of limits.

**Symptom.** A copy that lacked `bucket-names/` counted as moved on purpose, so later writes of the original vanished.

**Cause.** An absence was taken for consent.

**Fix.** **Partly fixed.** Nodes store `trim/markers/named`. A bucket with that object and no names starts only once for each `trim/markers/accepted` that an operator creates. The shadows cannot replace the first object, because a3fa6a5 wrote shadows and no names. A copy from before this release, or with the same name and endpoint, still [passes](bug-115-bucket-copy-on-empty-etcd.md).

**Test.** `TestBucketWithoutItsNamesNeedsOneAcceptanceForEachStart`.

**Cost.** One listing per start, and one more step in a move.
