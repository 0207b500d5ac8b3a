# BUG-671: 16 stalled range reads block a node's other reads of the log from the bucket

**Finder.** An independent tester (a model), by reading the fix of BUG-312.

**Symptom.** While the GETs of one chunk stall for 16 shards, a range read that does not need that chunk waits too. It was reproduced in a package test, and not on a cluster.
Reads that the log's owner answers are not affected, and the S3 client gives up an attempt after 10 s without a response.

**Cause.** A range read held up to 32 of the 512 request slots until it ended, also when only one of its requests remained.

**Fix.** Each request takes its own slot, and one object gets at most 128, so no number of readers of one stalled chunk takes them all. The slots had also bounded the
memory. A waiting read now keeps only its own sections of the prefixes that it has read, and the sections being downloaded have a limit of 512 MiB.

**Test.** `TestReadsOfAStalledChunkBlockNoOtherRangeRead`, with 16 and 1,024 stalled reads. The first case was the bug's expected failure.

**Cost.** A read decodes its sections on one goroutine, which was not timed. Four stalled objects with 128 readers each still take every slot. Stalled downloads of 512 MiB
of sections delay the other reads that need a section beyond a chunk's first 8 KiB.
