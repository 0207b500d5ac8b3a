# BUG-2319: 20 MB of inserts into many shards ended both query nodes

**Finder.** An independent tester (a model) of the limits.

**Symptom.** One insert of 1,000 rows into each of four collections with 256 shards and 10 vector fields ended query nodes of 1 GiB.

**Cause.** The first unflushed vector of each shard and field allocated a page of 128 KiB, and the limit counted only the row. By reading, each growing term index had a token cache of 48 KiB, and the offsets and null flags of unflushed rows were not counted.

**Fix.** The first page doubles from one row, and the token cache grows with the terms. The limit counts allocated pages, offsets and null flags. Counting the full pages alone was rejected, because small collections would be flushed constantly.

**Test.** `TestHeapOfAFixedLoadFollowsItsCountedBytesOverAnyNumberOfShards`, over 1, 100 and 2,000 shards. In the finder's case, the nodes had 107 MiB afterwards.

**Cost.** Each tail copies at most 128 KiB per vector field.
