# BUG-3560: each compaction left its inputs on a query node's heap

**Finder.** The developer (a model) of [BUG-2834](bug-2834-memory-forecast-too-low.md), in the samples of a run with 250 million rows.

**Symptom.** A query node with 8.3 million rows grew steadily from 2,340 to 4,780 MiB during the conversion, and stayed there. After a restart it held the same rows in 2,380 MiB.

**Cause.** `relocateRows` returned a pointer to a field of its relocator. That kept the whole relocator alive, with the previous merged index and the retired segments, and through that index every earlier relocator.
Each load that retired a segment so retained 4 bytes per row of the shard, and the deletes and scalar indexes of its inputs. Only a rebuild of the merged index ended the chain, and a conversion causes none.
The number of loads grows with the shard, so the leak grew with its square.

**Fix.** It returns a copy. No other function of the query, search and worker packages returns such a pointer.

**Test.** `TestCompactionReleasesTheEarlierMergedIndexAndItsSegments`.

**Cost.** One small allocation per load.
