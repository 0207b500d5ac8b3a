# BUG-110: column offsets wrap at 4 GiB

**Finder:** an independent tester (a model) of storage.

**Symptom.** Once the tombstone keys of a shard exceeded 4 GiB, a tombstone merge dropped deletes, and 10 of 10 deleted rows returned.

**Cause.** `Column.Append` stores a 32-bit offset, and several callers appended any number of inputs to one column.

**Fix.** The offsets are stored and sent, so they stay 32 bits wide, and each caller that concatenates has a bound.

| Caller | Above the bound |
| --- | --- |
| `keyindex.Tombstones`, for loads, rewrites and merges | Starts another column |
| A flush, and the derivation for a repair | Writes several tombstone files, which both releases accept |
| A tombstone merge | Reads any size, and fails if its output needs two files, which both releases would reject |
| `Replica.Apply` | Fails above 2 GiB per unflushed column, before any change. The next manifest makes room. |
| The proxy's merge of answers, and of the tiers of a page | Refuses the read |
| `tombstonev2.Codec.Decode` | Reports corruption |

**Failed attempts:** none.

**Tests:** `TestTombstoneKeysAboveTheColumnLimitKeepEveryDelete` (with a bound of 400 bytes), `TestApplyRefusesUnflushedKeysAboveTheColumnLimit`,
`TestAnswersAboveTheColumnLimitAreNotMerged`. The tester's script, with real 4 GiB, passes.

**Cost:** one more lookup per row for each further 4 GiB of keys; not measured.

**Remaining.** A merge with too large an output fails each time that it is planned, until rewrites retire its inputs. It loses nothing.
