# Resident ranges

## Problem

Since [BUG-220](bug-220-silent-cache-damage.md), a search checksums each block that it has read from a cache file: about 390 rows, and the keys and filtered values of its hits. Skipping
those checks in a live cluster saved 187 µs per search of `headline`, and the background pass took another 24 to 38 µs. The checks exist because a mapped file can change at any time.

## Options

| Option | Result |
| --- | --- |
| Copy whole files when they are opened | A prototype. It copied unread columns and idle collections, and a copy could not be given up, because every slice of the segment aliased it. |
| Copy columns, and swap the slices | Not built. Merged indexes, the key index and retained views alias the same bytes, so an eviction would be a reload. |
| `mlock` the file's pages | It stops no overwrite or truncation, and ran a node out of memory in an earlier test. |
| Trust a tmpfs file while its lease is held | It needs no copy. But a node that is paused beyond the lease break time would answer from changed bytes, and it helps only a tmpfs. |
| Replace parts of the mapping at the same address | Chosen. |

## Design

A copy is filled and verified in a separate anonymous mapping, made read-only, and moved over the file's mapping with `mremap`. An eviction maps the file there again. Both are atomic for
other threads, so no slice changes and no reader takes a lock. The copy is compared with the block checksums from the file's opening, so a range needs no pass over its whole file.

The unit of state is 2 MiB, a huge page. One move has up to 16 MiB: separately moved mappings never merge, and 2 MiB each would reach `vm.max_map_count` at 128 GiB.

An eviction must not reach a reader that has skipped its checks. Waiting for the readers would let a long exact search delay the release of memory. Instead, a read compares a process-wide
eviction count before and after it selects its rows. After a change it runs once more with every check, so it cannot starve. All other checks ask whether bytes are resident *after*
their use. That suffices, because a range that became resident in between was verified in between.

Only searches mark columns as used, and a new segment inherits the marks of its replica. A load used to request huge pages for index files and generation 1 vectors; a copy replaces that.

## Memory

The heap comes first. Copies are evicted before an admitted allocation, after each garbage collection (which sets how far the heap grows next), and each second.

`RLIMIT_DATA` does not count read-only mappings, so a finished copy cannot make the runtime fail. The copies follow that limit anyway.

The existing measure of a control group's use was the process's own anonymous memory. That would have ended a node whose cache is a tmpfs in its group, or one of several nodes in a container.
The limit of the copies therefore reads each enclosing group's anonymous and shared memory, before each 16 MiB: a reading that is a second old would let 60 nodes overshoot together.
