# BUG-842: inserts of text ended query nodes

**Finder.** An independent tester (a model) of large log chunks.

**Symptom.** Under an `RLIMIT_DATA` of 1 GiB, 12 inserts of 49 MB of VARCHAR values ended a query node in 4 of 6 runs. Nodes of a3fa6a5 crash too.

**Cause.** An unflushed column is one array, which `append` extended row by row, by a quarter each time. No freed array can hold the next, and the runtime never unmaps its heap.
Below the limit of unflushed rows, nothing checked that growth.

**Failed attempt.** One allocation per batch, admitted if it left 64 MiB of `RLIMIT_DATA`. A node of 2 GiB still crashed in the one run, and nodes of 1 GiB mapped up to 1,018 MiB.

**Fix.** A column of variable width grows once per batch or replay, by at least half. Growth above 16 MiB, also that of a load, needs 1.5 times its size and 64 MiB of unused `RLIMIT_DATA`,
or five times its size of room in the heap. Otherwise the batch or load waits for a flush.

**Result.** No node crashed in 15 runs of the finder's script at 600 MiB to 2 GiB, with 1 to 16 shards. Nodes of 1 GiB mapped at most 915 MiB.

**Open.** The factor of five is an estimate, because the runtime does not report its largest free range. A heap that is more fragmented still grows beyond the limit; only a unit test has shown that.
Without the estimate, one peak would limit the columns to 16 MiB until a restart. Paged columns would remove the cause, but the filters read a column as one array. That was not attempted.

**Tests.** `internal/role/query/unflushed_text_test.go`, and the expected failure `TestKnownBugFragmentedHeapGrowsBeyondTheDataLimit`.

**Cost.** A column's unused capacity can be half of its size instead of a quarter. Backpressure refused 0 to 5 of 24 inserts at 1 GiB and more, and 12 of 24 at 600 MiB. Throughput was not measured.
With a paused bucket, nodes of 1 GiB answered after 140 MB of text and [did not](bug-840-reads-without-a-flush.md) after 196 MB, both before and after the fix.

**Without the estimate.** Since 0.8.0, growth above 16 MiB needs unused `RLIMIT_DATA`, and otherwise the columns move to [the cache disk](../search/memory-per-row.md#unflushed-rows) at once. Only string keys, or a full disk, then wait for a flush.
`TestFragmentedHeapDoesNotGrowBeyondTheDataLimit` is the former expected failure, and `TestColumnGrowthAndLoadsBeyondTheDataLimitUseTheCacheDisk` is new. The two tests of the waits now run without a cache disk.
