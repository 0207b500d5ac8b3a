# BUG-102: a chunk stored a delete after a later upsert

**Finder.** An independent tester (a model) of the log.

**Symptom.** During shard splits, 31 of 143,100 acknowledged rows were lost to deletes that had preceded them.

**Cause.** `EncodeData` grouped records by collection and hash range, and numbered them in group order. Around a split, the records of one key have the parent's
range or a child's. "Child: another key; parent: delete; child: upsert" was stored with the delete last.

**Fix.** A new section closes every overlapping section of its collection, so a range can have several sections. The layout is unchanged, and released
readers take every overlapping section in order.

**Rejected.** Ending the chunk at an overlap costs one PUT per alternation.

**Test.** `TestRecordsWithOverlappingRangesKeepTheirOrder` fails on a3fa6a5.

**Cost.** 40 bytes of index per alternation.

**Remaining.** Log owners of earlier releases still reorder.
