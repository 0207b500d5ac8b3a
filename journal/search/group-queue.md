# The scan kernel reads a queue of groups

**Problem.** The kernel took 274 of the 669 µs of an unfiltered `headline` search, against 170 for its cache lines. It scanned 16 consecutive rows at a time. Two thirds of the
2,300 slices belong to the small merged index and the unflushed rows, and hold 2 to 4 rows, so they wasted most of a block. Each end of a slice was also two mispredicted branches.

**Decision.** `listGroupsAVX2` expands slices into groups of 4 rows, and a block is any 4 groups. The kernel divides the queue into 16 parts and takes a group from each in turn. The AVX2
kernel transposes two code words at once. The bounds are the same as before, bit for bit.

**The gain is 10% with AVX2, and none with AVX-512.** `BenchmarkReplay` on a Xeon, generation 2, effort 5, with the binaries sharing one core. CPU µs over 6 shards, one run per row.

| Build | Unfiltered | The mix |
| --- | --- | --- |
| The queue alone, AVX-512 | 607 to 612 | 690 to 686 |
| And 16 parts | 619 to 618 | 704 to 701 |
| The same with a queue of 400 groups instead of 1,024 | 619 to 628 | 704 to 710 |
| All, AVX2 | 701 to 633 | 774 to 716 |

The kernel alone, in ns per slice:

| Slices | AVX-512 | AVX2 |
| --- | --- | --- |
| 100 rows in memory | 224 to 208 | 367 to 298 |
| 100 rows in the L2 cache | 115 to 114 | 229 to 229 |
| 3.5 rows in memory | 29 to 22 | 54 to 36 |
| 3.5 rows in the L2 cache | 18 to 11 | 44 to 17 |

AVX2 executes twice the instructions of AVX-512, and now takes the same time in the replay. So both wait for memory there. The expansion takes 32 µs, which is what the AVX-512 kernel saves.

## The order of the loads

A C model of the kernel, in ns per slice of 104 rows. Computing alone takes 84, and loading alone 186.

| Order | ns |
| --- | --- |
| One slice after another, with a prefetch distance of 4, 8 or 16 KB | 223 to 228 |
| The same, after a prefetch of each slice's first and last line | 230 |
| No software prefetch | 348 |
| Blocks from 16 parts of the queue in turn | 209 to 220 |
| Groups from 16 slices in turn | 186 |

## Wrong guesses

- **That the kernel was limited by its instructions**, because the profile's samples were spread over all of them. The queue scans a quarter fewer blocks, in the same time.
- **That page walks explain the gain of the 16 parts.** Starting the walks early gained nothing. We believe that the hardware prefetcher runs ahead in each of the pages.
