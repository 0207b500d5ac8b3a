# BUG-2812, BUG-2805 and BUG-2826: faults that need a released binary

**Finder.** A review (by a model) of the documented limits of 0.6.0.

All three are open. The last two were only examined by reading.

| Bug | Symptom | What is left |
| --- | --- | --- |
| 2812 | After a rollback to d58eb88, Node's search iterator ends early if its last page ended among equal scores. | The old proxy refuses the token, and the SDK hides the error. `upgrade rollback` could first end the division of ties, and wait for the open iterators. That needs a stored state, delays an urgent rollback, and misses a rollback by other tools. |
| 2805 | A coordinator of a3fa6a5 or fe14de3 that finds no other one trims logs and deletes files. | It has the credentials, and reads the same records as d58eb88, so no current code runs in that execution. The manual now says to replace the credentials. |
| 2826 | After a downgrade, a proxy that was paused throughout writes a newer record to an owner of d58eb88, which stops its shards. | A paused proxy equals a dead one, so waiting for it would block each downgrade after a crash, or need a new command. A proxy could read the gate again when a token names a new term; that was not tried. |

`TestSearchIteratorMovesToAndFromAPreviousRelease` shows the first with the released binary. The README lists the first two with BUG-1140.

## A failed attempt for BUG-2812

A build that never divides a group of equal scores ran with Node 2.6.17 and the binary of d58eb88, on five tied rows with `batchSize: 2`:

| Iterator | This release | That build |
| --- | --- | --- |
| Without a limit, and rolled back after its first page | 2 of 5 rows | 5 rows |
| With `limit: 2`, and no restart | 2 rows | No row and no exception, since the SDK drops a page that exceeds its limit |

The SDK sends its batch size as the limit of a page, so both iterators make the same first request. The second needs a page of at most 2 rows, which divides the group, and
[d58eb88 cannot continue within a group](bug-221-node-iterators.md). So no response suits both, and the fault of plain use is the worse one.
`node_iterator_ends_after_rollback` in `test/knownbugs` is the expected failure.
