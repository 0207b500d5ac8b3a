# Figures of the first release

These runs were in the manual of the first release (commit fe14de3), and each names the commit that it measured. The read
scheduler, the proxy's gRPC server, the search loop, the merged index, write batching and the throttle have been replaced since, so
they do not describe the current code. Commands and package paths are those of that commit.

## Performance

scaling.md has `hundreds` and the runs on separate machines, and benchmarks.md the method.

Both hosts are 32-core AMD EPYC virtual machines with 128 GiB: a Zen 5 with AVX-512, and a Zen 3 with AVX2. One host runs the cluster, the store emulator
and the load generator. The bucket and the caches are on tmpfs, so `fsync` costs nothing. **Other tenants change a host's speed**, and with it the p99 by ten times
or more. The Zen 5 host often loses two thirds of its memory bandwidth for 0.3 s, about every 25 s.

Unless a table says otherwise, its figures are from the Zen 5 host and the servers of commit 83de687. During a run on 8 cores, other benchmarks used the other 24.

### The upgrade under load

```sh
bin/segue-dev bench --scenario headline --warmup 5s --baseline 20s --dir /dev/shm/bench --html report.html
```

A cell lists each run. **Bold** figures miss their target. No run had a violation.

| | `headline` | `failure` | `pangolin` | `cold` |
| --- | --- | --- | --- | --- |
| Search p99 before the upgrade, ms | 20, 14, 14 | 11 | 783, 137, 276, 129 | 5.3 |
| Search p99 of the worst 10 s, ms | **36, 47, 110** | **48** | **infinite, infinite, infinite, infinite** | 5.5 |
| Its target, ms | 10, and flat | 40 | 20 | 20, and flat |
| Failed searches | 0, 0, 0 | 0 | **25,210, 26,843, 65,986, 3,513** | 0 |
| Strong search p99, ms | **36, 40, 50** | 32 | 1,520, 1,156, 1,590, 901 | 6.1 |
| Write p99, ms | 244, 245, 224 | 245 | 2,255, 1,663, 2,430, 1,277 | 298 |
| Restart, s | 8.8, 9.0, 8.3 | 9.5 | 30, 30, 29, 25 | 7.0 |
| Conversion, s | 134, 130, 174 | 187 | 57, 55, 58, 65 | 129 |
| Recall@10 of the lowest stage | 0.971, 0.966, 0.971 | 0.970 | 0.979, 0.972, 0.971, 0.964 | 0.980 |
| Server CPU µs per search | 1,590, 1,701, 1,599 | 1,585 | 2,173, 2,068, 2,016, 2,045 | 2,253 |

In `failure`, writes stalled for at most 1.6 s.

`headline` and `failure` use about 20 of the 32 cores at their mean rate. One second in ten has 1.5 times that rate, nearly fills the host, and decides the p99 of
every window. `pangolin` needs about 24 cores during the upgrade, and its bursts exceed the host. The proxies then shed reads, and continue
after the burst although cores are idle; the failed searches were refused for 10 s.

In one period in which the host was quiet, `headline` took 1,128 µs per search and had a p99 of 4.2 ms before the upgrade and 6.7 ms in its worst window. That run was
at commit c338f16, which has the same search path.

The traffic starts after the initial indexing. A new codebook makes every replica load all its files again, which takes one core per node for up to 14 s. With the
`headline` load on one host, that has caused failed searches.

#### Against the `baseline` commit

Three alternated runs on the Zen 3 host. The commit is d7e2bab, which differs from 83de687 only in how it admits strong reads in an overload, and in a log message.
† marks a run in which other tenants withheld over 100 CPU seconds from the virtual machine; in the second `headline` run, that was 1,052.

| | `headline` | `failure` | `cold` |
| --- | --- | --- | --- |
| Search p99 before the upgrade, ms | 23, 12†, 16 | 23, 16, 16 | 4.6, 4.0†, 4.5 |
| Search p99 of the worst 10 s, ms | **803, infinite†, 51** | **101, 55, 41** | 6.4, **170†**, 6.3 |
| Failed searches | 0, **102,602†**, 0 | 0, 0, 0 | 0, 0†, 0 |
| Conversion, s | 143, 165†, 132 | 139, 141, 140 | 125, 138†, 124 |
| Server CPU µs per search | 1,864, 1,566†, 1,620 | 1,804, 1,633, 1,620 | 1,707, 1,507†, 1,632 |
| `baseline`: worst 10 s, ms | 2,082, 4,102, infinite† | 1,349†, 1,638, 9,917 | 7.3, 7.7, 8.3† |
| `baseline`: failed searches | 0, 0, 2,512† | 0†, 0, 789 | 0, 0, 0† |
| `baseline`: CPU µs per search | 2,412, 2,618, 2,439† | 2,147†, 2,092, 2,249 | 2,161, 2,005, 2,032† |

Except in `cold`, the `baseline` commit (ea9ae01) is overloaded, and its runs were ended early (`--until finalized --tail 40s`).

#### Sixteen minutes

The third `headline` run had `--tail 750s`. None of its 8.6 million searches failed or was retried, and recall@10 was 0.971 after the upgrade.

| Median (maximum), from minute | 3 | 6 | 9 | 12 |
| --- | --- | --- | --- | --- |
| p99 of a 10 s window, ms | 26 (46) | 24 (110) | 20 (193) | 19 (118) |
| Resident bytes per row and replica | 1,161 (1,249) | 1,284 (1,570) | 1,177 (1,290) | 1,265 (1,442) |
| Segments | 154 (178) | 182 (196) | 133 (157) | 154 (168) |
| Log chunks | 2,424 (3,614) | 2,234 (3,358) | 2,559 (3,520) | 2,526 (3,714) |
| Unreferenced MiB | 0 (779) | 0 (3,235) | 0 (1,708) | 0 (1,780) |

#### Other restarts

One run each of `headline` with `--rows 2000000 --search-rate 3000 --write-rate 8000 --until restarted`, on 8 cores, which that load nearly fills. No search failed.

| Added flags | Restart, s | Search p99 before, ms | Worst 10 s, ms |
| --- | --- | --- | --- |
| `--wipe-caches` | 21 | 74 | 203 |
| `--one-at-a-time` | 24 | 60 | 57 |
| `--replicas 1 --query-nodes 6` | 18 | 28 | 95 |

#### The throttle

The store has 60 MiB/s. Three alternated runs of each kind, on 8 cores. The throttle protects the writes; for searches, the ranges overlap.

```sh
bin/segue-dev bench --rows 1500000 --shards 2 --query-nodes 4 --data-nodes 8 --proxies 1 --search-rate 700 --write-rate 2000 \
  --mib-per-second 60 --baseline 15s    # the control adds --server-flag coordinator:--disable-throttle
```

| | With the throttle | Without |
| --- | --- | --- |
| Search p99 before the upgrade, ms | 4.0, 3.8, 5.3 | 4.0, 3.8, 4.0 |
| Search p99 of the worst 10 s, ms | 6.6, 5.4, 11.4 | 7.1, 7.1, 6.9 |
| Strong search p99, ms | 7.6, 6.1, 12.4 | 8.1, 6.1, 8.0 |
| Write p99, ms | 197, 192, 210 | 575, 604, 691 |
| Highest staleness, ms | 0, 5, 0 | 7, 0, 1 |
| Conversion, s | 92, 90, 89 | 81, 81, 81 |

#### Overload

read-path.md has the rules. Each row is one run on 8 cores.

```sh
bin/segue-dev bench --generation 2 --rows 200000 --proxies 2 --query-nodes 2 --shards 1 --server-env GOMAXPROCS=1 --write-rate 100 --baseline 10s
```

| Added flags | Result |
| --- | --- |
| `--search-params '{"nprobe":2000}' --search-rate 600 --surge-search-rate 8000` | 1,900 searches/s were admitted, with a p50 of 13 ms and a p99 of 1.6 s, against 2.1 and 4.2 ms before. Refusals had a p99 of 35 ms, and strong searches 2.3 s. 72 regular searches failed after their retries. The proxies' memory peaked at 491 MiB, and p99 returned to 7.1 ms. |
| `--search-rate 1000 --mib-per-second 30 --surge-write-rate 120000` | 11,900 rows/s were admitted, with a p99 of 2.1 s. Search p99 was 53 ms. Small writes stalled for up to 6.8 s. The proxies' memory peaked at 887 MiB. |

### Searches per core

#### Beside other systems

1 million real 128-d SIFT descriptors, L2, k = 10, one query per request. Each system has the cheapest parameters that reach a recall@10 of 0.95
on 2,000 queries, and is measured on 8,000 others. Loading uses 8 cores. Searches use 4, and closed-loop Python clients the other 4.

```sh
python3 -m venv /tmp/peers && /tmp/peers/bin/pip install -r tools/peers/requirements.txt
micromamba create -y -p /tmp/postgres -c conda-forge postgresql=18.6 pgvector=0.8.1
# As root. Milvus listens on every interface, so the run gets a network namespace with only loopback.
taskset -c 0-7 unshare -n sh -c 'ip link set lo up && /tmp/peers/bin/python tools/peers/compare.py --seconds 3 \
  --base sift_base.fvecs --queries sift_query.fvecs --postgres-bin-directory /tmp/postgres/bin --json peers.json'
```

Ranges cover three interleaved rounds.

| Database | Recall | CPU µs per search | Searches/s | p99 at that rate, ms | p99 of one client, ms | CPU µs under writes | Searches/s under writes | Rows/s loaded and indexed | Bytes per row |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Segue, `nprobe` 74 | 0.953 | 244-348 | 5,590-9,720 | 23-50 | 1.9-4.1 | 331-453 | 4,730-7,160 | 64,700 | 886 |
| Milvus 2.3.5, HNSW, `ef` 74 | 0.951 | 1,510-2,120 | 1,840-2,580 | 56-103 | 7.0-10.0 | 5,170-6,770 | 577-745 | 9,810 | 1,010 |
| Milvus 2.3.5, SCANN, `nprobe` 56 | 0.951 | 1,460-2,410 | 1,640-2,670 | 67-98 | 5.8-9.7 | 3,820-8,560 | 460-1,020 | 20,400 | 904 |
| pgvector 0.8.1, HNSW on `halfvec`, `ef_search` 56 | 0.953 | 2,930-3,020 | 1,360-1,410 | 18-22 | 3.7-6.3 | 4,670-5,590 | 710-861 | 5,430 | 874 |

| Library, in process, one thread | Recall | CPU µs per search, batched | One query per call | p99, ms | Rows/s indexed | Bytes per row |
| --- | --- | --- | --- | --- | --- | --- |
| FAISS 1.16.1 (AVX-512), FastScan and refine, 1,024 lists | 0.951 | 77-152 | 199-385 | 0.35-0.97 | 188,000 | 553 |
| The same, 4,096 lists | 0.953 | 147-190 | 318-412 | 0.56-0.67 | 74,800 | 556 |
| ScaNN 1.4.2 | 0.954 | 192-251 | 320-335 | 0.49-0.74 | 64,300 | 582 |

Segue takes less than a fifth of the CPU time of the best database in each round. With its network path, it takes about three times that of batched FAISS.

- The clients did not saturate Segue: it used about 2 of its 4 cores. Segue and Milvus have 64 clients, and pgvector 12.
- Writes are 1,900 offered rows/s. Segue and Milvus acknowledged all, and pgvector 150 to 168. Milvus answered fewer searches in each round.
- Segue has one node of each role, and its figures leave out the store emulator, etcd and the balancer. Milvus is the embedded standalone
  server of the `milvus` package, which is older than the current release. Both HNSW indexes have M = 16 and a build width of 128.
- Bytes per row are the growth of the servers' proportional set size right after loading, garbage included; for pgvector the size of the
  table and its index; and for a library its serialized index.
- Milvus Lite 3.2.2 is left out, because it took 13 ms of CPU time per search on 20,000 rows.

#### The `capacity` scenario

`bin/segue-dev bench --scenario capacity --warmup 3s --baseline 10s` on a whole host, three times. The target of 150 µs is **missed**.

| Host, commit | Server CPU µs per search | Thousand searches/s | CPU µs with 1,900 written rows/s | Thousand searches/s with them | Lowest recall@10 | Thousand rows/s loaded |
| --- | --- | --- | --- | --- | --- | --- |
| Zen 5 | 234, 251, 255 | 73, 67, 67 | 252, 269, 314 | 69, 65, 60 | 0.961 | 483, 493, 374 |
| Zen 3, d7e2bab | 240, 380†, 315 | 76, 20†, 65 | 328, 488†, 297 | 62, 10†, 67 | 0.966 | 532, 281†, 529 |
| Zen 3, `baseline` | 341, 296, 314† | 56, 65, 57† | 385, 312, 324† | 49, 63, 59† | 0.972 | 554, 485, 472† |

The next table has the stages of a search against their limits. It is a `perf` profile of that scenario with SIFT rows (`--data-file`) on 8 cores, where
a search took 187 µs. A loopback request and response between two C programs on one core costs each side 7 µs, and a batch shares that.

| Stage | CPU µs | Limit, µs | Basis of the limit |
| --- | --- | --- | --- |
| Public gRPC and Protobuf | 35 | up to 7 | One read and one write, shared by the requests of a packet |
| Validation, merge and result encoding | 8 | about 1 | 0.7 KB copied |
| Ranking of centroids | 18 | about 1 per 1,000 lists | 125 KiB of int8 centroids from L2, at 32 bytes per cycle |
| Fan-out and responses, proxy | 15 | about 1 | 7 µs shared by a batch |
| Scheduler and garbage collection, proxy | 6 | 0 | |
| Transport and scheduler, query node | 12 | about 1 | 7 µs shared by a batch |
| Views, keys and output | 3 | about 1 | 10 cache misses |
| Index: scan and rerank | 90 | 19 | 442 kB at 23 GB/s |

A search costs much more on cores that idle between requests, because each wakeup leaves the virtual machine and finds cold caches. The C
server needs 31 to 35 µs per request when they are 0.4 ms apart, and a proxy of `headline` about 500 µs per search.

### Search cost by case

These benchmarks run a search in one process, as a proxy and the query nodes do, without RPC. They use mapped files of generation 2, 8 threads and
new queries, and measure recall@k on 300 queries against an independent exact search. Each figure is one run, and
times vary by about 30% between runs.

```sh
export TMPDIR=/dev/shm
go test ./internal/dev/searchbench -timeout 1h -bench Scenario -benchtime 1000x
go test ./internal/dev/searchbench -timeout 1h -bench Case -benchtime 1000x -args -sift sift.fvecs -embeddings mpnet.npy
```

"Proxy" is the CPU time of ranking the centroids, and "Shards" that of all shards together. "kB" is the codes and vectors that they read.
"Gap" divides the shards' time by the time of those bytes at 23 GB/s, one core's sequential bandwidth. Most of the gap is memory
latency: a dependent load takes 270 to 490 ns on this host, and a selective filter reads scattered rows.

#### The search mix of the scenarios

Each shard has 4 sorted runs, 2% unflushed rows and 8% deleted rows. The mix is that of benchmarks.md.

| Case | Recall | Proxy µs | Shards µs | kB | Gap |
| --- | --- | --- | --- | --- | --- |
| `pangolin`: 5M rows, 15 shards | 0.982 | 27 | 915 |  |  |
| `headline`: 10M rows, 6 shards | 0.984 | 39 | 692 |  |  |
| `headline`, no filter | 0.985 | 31 | 590 | 1,702 | 8.0 |
| 0.01% | 1.000 | 56 | 650 | 163 | 91.9 |
| 0.1% | 0.980 | 59 | 710 | 94 | 173.0 |
| 1% | 0.978 | 63 | 1,363 | 205 | 152.8 |
| 3% | 0.979 | 57 | 1,082 | 248 | 100.4 |
| 10% | 0.975 | 60 | 1,105 | 2,823 | 9.0 |
| 50% | 0.981 | 62 | 758 | 1,896 | 9.2 |
| 80% | 0.984 | 59 | 767 | 1,757 | 10.0 |

#### One property at a time

The default is one shard of 1M synthetic 128-d rows in 4 sorted runs with 2% unflushed rows, L2 and k = 10.

| Case | Recall | Proxy µs | Shards µs | kB | Gap |
| --- | --- | --- | --- | --- | --- |
| Default | 0.979 | 18 | 91 | 358 | 5.9 |
| 6 shards | 0.975 | 20 | 318 | 480 | 15.3 |
| k = 1 | 0.983 | 18 | 52 | 293 | 4.0 |
| k = 100 | 0.978 | 32 | 362 | 988 | 8.4 |
| k = 1,000 | 0.979 | 93 | 2,579 | 4,421 | 13.4 |
| 100 queries per request, per query | 0.972 | 20 | 106 | 363 | 6.7 |
| 3 output fields, with the vector | 0.979 | 24 | 122 | 358 | 7.9 |
| String keys | 0.979 | 22 | 136 | 358 | 8.7 |
| Half of the rows deleted | 0.969 | 22 | 84 | 207 | 9.4 |
| 100 dimensions | 0.974 | 18 | 112 | 398 | 6.5 |
| 768 dimensions, 500,000 rows | 0.985 | 35 | 179 | 1,206 | 3.4 |
| 1,536 dimensions, 250,000 rows | 0.994 | 48 | 328 | 2,634 | 2.9 |
| L2, norms from 0.5 to 2 | 0.986 | 16 | 99 | 526 | 4.3 |
| Inner product, the same rows | 0.974 | 40 | 117 | 550 | 4.9 |
| Cosine, the same rows | 0.981 | 17 | 98 | 269 | 8.4 |
| Queries from other clusters, L2 | 0.982 | 72 | 1,733 | 7,929 | 5.0 |
| The same, inner product | 0.989 | 198 | 2,594 | 7,567 | 7.9 |
| The same, cosine | 0.997 | 76 | 6,628 | 19,612 | 7.8 |
| Gaussian queries, L2 | 0.971 | 35 | 1,204 | 5,997 | 4.6 |
| The same, inner product | 0.987 | 192 | 2,454 | 7,262 | 7.8 |
| The same, cosine | 0.997 | 82 | 7,001 | 18,955 | 8.5 |
| Rows in cluster order | 0.983 | 24 | 127 | 407 | 7.2 |
| The same, with a codebook from the first half | 0.981 | 31 | 718 | 4,134 | 4.0 |
| 20% of the rows are copies of 10 vectors | 0.978 | 21 | 113 | 422 | 6.2 |
| The same, queries at those vectors | 1.000 | 11 | 1,576 | 802 | 45.2 |
| 100 rows in one run | 1.000 | 0 | 19 | 51 | 8.7 |
| 4,000 rows in one run | 1.000 | 0 | 309 | 2,048 | 3.5 |
| 10,000 rows in one run | 0.995 | 9 | 70 | 191 | 8.5 |
| 100,000 rows in one run | 0.977 | 18 | 67 | 228 | 6.7 |
| 1,000,000 rows in one run | 0.979 | 20 | 105 | 357 | 6.8 |
| 3,000,000 rows in one run | 0.976 | 24 | 184 | 689 | 6.2 |
| 10,000,000 rows in one run | 0.988 | 30 | 382 | 1,732 | 5.1 |

Collections below 4,096 rows have no codebook.

A correlated filter selects the rows that are farthest in one direction, for queries from everywhere.

| Case | Recall | Proxy µs | Shards µs | kB | Gap |
| --- | --- | --- | --- | --- | --- |
| Number range, 0.001% | 1.000 | 39 | 18 | 6 | fixed cost |
| Number range, 0.1% | 0.984 | 37 | 113 | 31 | 84.6 |
| Number range, 1% | 0.982 | 36 | 227 | 65 | 80.0 |
| Number range, 5% | 0.979 | 40 | 176 | 101 | 40.1 |
| Number range, 10% | 0.977 | 37 | 206 | 796 | 6.0 |
| Number range, 50% | 0.977 | 39 | 142 | 408 | 8.0 |
| Number range, 90% | 0.982 | 40 | 131 | 371 | 8.1 |
| Correlated, 0.1% | 0.986 | 38 | 139 | 44 | 72.9 |
| Correlated, 1% | 0.983 | 38 | 750 | 273 | 63.3 |
| Correlated, 5% | 0.976 | 38 | 1,290 | 2,991 | 9.9 |
| Correlated, 10% | 0.977 | 34 | 664 | 3,482 | 4.4 |
| Correlated, 50% | 0.976 | 34 | 174 | 662 | 6.1 |
| Correlated, 90% | 0.979 | 34 | 119 | 370 | 7.4 |
| Correlated, 10%, 6 shards | 0.983 | 31 | 1,743 | 3,661 | 11.0 |
| String prefix, 0.001% | 1.000 | 35 | 17 | 6 | fixed cost |
| String prefix, 1% | 0.980 | 33 | 243 | 65 | 86.4 |
| String prefix, 10% | 0.980 | 32 | 172 | 798 | 4.9 |
| String range, 50% | 0.977 | 36 | 128 | 408 | 7.2 |
| List of 20 strings, 0.002% | 1.000 | 35 | 88 | 8 | fixed cost |
| Arithmetic, no index, 1% | 0.988 | 34 | 1,684 | 3,995 | 9.7 |

Real data: 990,000 SIFT descriptors by L2, and the `all-mpnet-base-v2` embeddings (768-d) of 116,000 definitions from Princeton University's
WordNet 3.0 by cosine. The queries are held-out rows.

| Case | Recall | Proxy µs | Shards µs | kB | Gap |
| --- | --- | --- | --- | --- | --- |
| SIFT | 0.982 | 19 | 98 | 442 | 5.1 |
| SIFT, k = 100 | 0.978 | 27 | 314 | 860 | 8.4 |
| SIFT, range 0.1% | 0.998 | 36 | 70 | 22 | 72.1 |
| SIFT, range 1% | 0.987 | 35 | 204 | 45 | 102.9 |
| SIFT, range 10% | 0.975 | 42 | 203 | 715 | 6.5 |
| SIFT, correlated 1% | 0.989 | 41 | 794 | 329 | 55.5 |
| SIFT, correlated 10% | 0.990 | 42 | 2,135 | 5,987 | 8.2 |
| Embeddings | 0.983 | 22 | 89 | 947 | 2.2 |
| Embeddings, k = 100 | 0.979 | 32 | 254 | 1,836 | 3.2 |
| Embeddings, range 0.1% | 1.000 | 39 | 56 | 125 | 10.2 |
| Embeddings, range 1% | 0.983 | 41 | 104 | 121 | 19.7 |
| Embeddings, range 10% | 0.983 | 36 | 133 | 1,451 | 2.1 |
| Embeddings, correlated 1% | 0.991 | 37 | 146 | 214 | 15.8 |
| Embeddings, correlated 10% | 0.974 | 39 | 190 | 2,369 | 1.8 |

| Other operation on the shard, µs | Integer keys | String keys |
| --- | --- | --- |
| Get one row with its vector | 10 | 10 |
| Count | 2.1 | 3.4 |
| Count with a range of 0.1% | 21 | 25 |
| Count with a range of 50% | 910 | 1,300 |
| Apply an upsert, per row in chunks of 50 | 15 | 16 |
| Apply a delete, per row | 2.1 | 2.9 |

#### Against the targets

| Target | Measured | Met |
| --- | --- | --- |
| The index alone at 2x FAISS FastScan in batch mode | About 0.9x, by interpolation. On SIFT, with one thread and with ranking, in three alternated rounds: 75 to 105 µs at recall 0.917, and 126 to 163 µs at 0.976. FAISS took 84 to 102 µs at 0.951. | No |
| Scans at 70% of memory bandwidth | The inverse of the gaps above: 17% by default, and 54% at best | No |
| Generation 2 at its speed in 40% of generation 1's memory | 3M rows on a disk: generation 1 uses 2,120 MB and 176 to 199 µs. Generation 2 takes 163 to 180 µs, but 43 to 51 ms in a cgroup of 839 MB. Each result is then a disk read, because distances are exact. | No |

The first row's command is `go test ./internal/ivf -bench 'Index/v2/(probes|k=10$)' -args -rows 990000 -dataset sift.fvecs`. The last row
is `-bench Case/rows=3000000 -count 3 -args -generation N -directory DIR` of `searchbench`.

A search scans 15,900 codes of 1M rows, 31,800 of 3M and 82,800 of 10M, which grows as rows^0.72. Extrapolated 200 times, that is 3.7 million codes of
2 billion rows. The model assumes 3.3 million.

## Scaling

The machines are AMD EPYC virtual machines of 1 to 8 cores, with 4 GiB per core. Their network is tunnelled: a round trip takes 2 ms or more,
and the tunnels take about half of a busy machine's CPU time. Processor speed differs by up to a factor of 2 between machines, and up to 38% of
a machine's time was stolen. The store is the emulator. Vectors are synthetic. Each figure is one run unless stated.

| Test | Result |
| --- | --- |
| Upgrade of 60 query and 16 data machines | Restarted in 12 to 13 s and converted in 81 to 95 s, without a failed search or a violation. Worst window p99 59 and 75 ms; 40 ms **missed** |
| Throughput by query nodes | 92% of linear at 16 nodes, 105% at 60 |
| One 768-d shard | 18,400 to 27,900 rows/s; 25,000 **missed** in four runs of five. 41,900 with 4 shards |
| Power loss, partitions, clock jumps, destroyed machines | No violation; no failed search until every machine lost power |
| Splits | No violation and no failed search, also across an upgrade and a rollback |
| 304 processes on one machine | No failed search; worst window 23 ms; idle cores and memory **missed** |
| 1,000 simulated nodes, 20 billion rows | Placement in 6.3 s, failover in 5.0 s, 1.1 cores |
| 1,000 collections | Upgraded in 53 s without a failed search |

capacity.md extrapolates to 2 billion rows. To repeat a run on your machines, start the
services and the servers, and run `segue-dev bench --endpoint HOST:PORT --watch-upgrade`.

### Sixty query nodes

20 million 128-d rows in 15 shards with 4 replicas, under 9,000 searches/s and 25,000 written rows/s, with the traffic and checks of
`bench`. After the baseline, the stream nodes start, every old node gets SIGTERM at once, and `finalize` follows the last restart.

| Machines | Cores each | Process |
| --- | --- | --- |
| 60 | 3 | Query node |
| 16 | 2 | Data node |
| 8 or 24 | 6 or 4 | Proxy |
| 4 | 4 | Index node, then stream node |
| 2 | 2 | Coordinator; one also runs etcd |
| 5 | 4 | Store, in memory, with S3's latency, behind routers |
| 1 | 8 | `bench` and the balancer |

```sh
bin/segue-dev bench --endpoint HOST:PORT --watch-upgrade --scenario pangolin --rows 20000000 --connections 72
```

| | 8 proxies, 32 connections | 24 proxies, 72 connections |
| --- | --- | --- |
| Commit; machines, cores | adc5e12; 96, 308 | 4b6d0af; 112, 356 |
| Shortest round trip | 4 ms | 3 ms |
| Restart, conversion | 12.5 s, 95 s | 11.8 s, 81 s |
| Failed searches, retries, refused writes | 0 | 0 |
| Violations, exact checks | 0 of 4,030 | 0 of 3,753 |
| Recall@10 of the lowest stage | 0.968 | 0.969 |
| Baseline: p50, p99, worst window | 12.2, 44, 55 ms | 14.6, 42, 47 ms |
| Restart: p50, p99 | 13.5, 71 ms | 13.5, 41 ms |
| Conversion: p50, p99 | 13.0, 52 ms | 15.2, 45 ms |
| **Worst window p99** | **75 ms** | **59 ms** |
| p99 of strong searches, of writes | 73 ms, 234 ms | 72 ms, 256 ms |
| Highest staleness | 1.4 s | 2.6 s |
| Peak traffic of the store | 2.4 GiB/s | 2.8 GiB/s |
| Initial load | 202,000 rows/s | 194,000 rows/s |

Both runs are valid. The target of 40 ms is **missed**, and the baseline already exceeds it. The worst window is 1.7 and 1.4 times the baseline's p99.

- With 8 proxies, one slow machine answered 16% of the searches on generation 2, and 73% of those that took a proxy over 32 ms. A call to a shard
  averages 3.4 KB, so each proxy sent 58 MB/s through its tunnel.
- The proxies that restart last get no client for about 50 s, until connections are renewed. The others carry a third more.
- With 24 proxies, 0.6% of the searches on generation 2 took a proxy over 32 ms, while the client's p99 was 45 ms. The difference arises in gRPC, the network
  and the client's machine. The worst window covers the last rewrites and the final flush of every shard.
- Query machines used 0.6 to 1.1 of their 3 cores on average.

Each run had under 3 minutes of traffic, so no shard reached the share of dead rows at which it is merged. The end of the conversion is the
cluster's own report; `bench` does not list a remote bucket.

### Throughput by query nodes

1 million 128-d rows in 4 shards, on generation 2, with one replica per 2-core machine and 32 closed-loop clients per set of replicas. Every search probes all
2,500 lists, so that the query nodes are the limit and not the 8 proxies or the one client machine. The rates are therefore far below those of default searches.

| Query nodes | Replicas | Searches/s | Share of linear | p99 |
| --- | --- | --- | --- | --- |
| 4 | 1 | 1,279 | | 51 ms |
| 16 | 4 | 4,688 | 92% | 57 ms |
| 60 | 15 | 20,089 | 105% | 52 ms |

With one replica, the slowest machine sets the rate; with more, the proxies prefer the faster ones.

```sh
bin/segue-dev bench --endpoint HOST:PORT --scenario capacity --shards 4 --write-rate 0 --concurrency 480 --search-params '{"nprobe":2500}'
```

### One shard and one log

Inserts of 768-d rows into a collection of one shard, with S3's latency and 90 MiB/s per connection, until backpressure:

```sh
bin/segue-dev up --dir /dev/shm/wide --query-nodes 1
bin/segue-dev store --dir /dev/shm/wide --connection-mib-per-second 90 --latency-ms 15,120
bin/segue-dev bench --endpoint 127.0.0.1:19530 --dimension 768 --rows 1200000 --shards 1 --write-rate 100 --baseline 1s
```

| Shards | Rows/s, until a strong count returns all 1.2 million |
| --- | --- |
| 1 | 18,365, 19,717, 21,423, 24,390, 27,858 |
| 4 | 41,876 |

All processes ran on one 8-core machine, at commit 996b671. Two machines shared the runs, and the two slowest runs were the first on each.

The target of 25,000 is **missed** in four runs of five. The mixed load of 25,000 written rows/s has 16,250 vectors a second. For more, create the
collection with 4 or more shards, which gives it 4 logs.

### Faults on separate machines

19 machines with 41 cores: 6 query, 3 data, 2 stream nodes, 2 proxies and 2 coordinators. The collection has 4 million 128-d rows in 3 shards
with 2 replicas. `bench` sends 500 searches/s and 3,000 written rows/s while `segue-dev verify --endpoint` checks its own collections. A power
loss kills the processes and drops unsynchronized writes.

| Second | Fault | Worst p99 of a sampled second | Failed searches |
| --- | --- | --- | --- |
| 5, 18 | Power loss of a query node, then of a log owner | 96 ms | 0 |
| 32, 175 | Power loss of the store, for 5 and 3 s; writes wait meanwhile | 17 ms | 0 |
| 52 | A coordinator, a log owner and a query node are cut off for 14 s | 19 ms | 0 |
| 75 | The clocks of 8 machines, etcd's included, jump by 1 hour forwards or backwards for 20 s | 16 ms | 0 |
| 110 | Upgrade: SIGTERM to all nodes at once, then finalization | 35 ms | 0 |
| 150, 250 | A query machine, then a stream machine, is destroyed | 100 ms | 0 |
| 200 | A stream node and a coordinator cannot send for 12 s | 126 ms | 0 |
| 225 | etcd is cut off for 12 s | 26 ms | 0 |
| 270 | Power loss of every server, etcd and the store; etcd restarts empty | | 12,130 |

After the last fault, writes resumed in 22 s and searches in 32 s, including about 15 s before the processes were started. Nodes replaced at
least 65 cache files that the power losses had damaged. Neither checker found a violation: `verify` checked 1,066,285 row states, 6,712 exact counts
and 27 snapshot scans, and `bench` made 10,124 exact checks. The conversion finished, and recall@10 was at least 0.968.

When the leader and a log owner fail together, an upsert and a delete are acknowledged after 3.3 s, whether the two are killed or paused:
`go test ./test/cluster -run FailTogether -v`, on one host with S3's latency.

### Splits

`go test ./test/cluster -run Split` grows a one-shard collection to at least 8 shards during an upgrade, a rollback and a second upgrade, and
then adds two query nodes. It compares every row with a model after each batch, and searches throughout without retries. `segue-dev verify` also
splits shards under faults.

### Hundreds of processes

```sh
bin/segue-dev bench --scenario hundreds --dir /dev/shm/hundreds
bin/segue-dev verify --query-nodes 256 --data-nodes 28 --collections 8 --shards 8 --replicas 4 --dir /dev/shm/verify
```

One valid run on a 32-core machine, at commit 83de687:

| Processes | Searches/s, rows/s | Failed searches | Worst window p99 | Restart | Idle cores | Largest idle process |
| --- | --- | --- | --- | --- | --- | --- |
| Target: 304 | 3,000, 10,000 | 0 | 40 ms | 120 s | 1 | 60 MiB |
| 304 | 3,000, 10,000 | 0 | 23 ms | 43 s | **1.11** | **70 MiB** |

A process's memory includes 25 MiB of the shared binary.

`verify` passes with the command above on 32 cores. Its relay carries every connection, and can reach a limit of 20,000 file descriptors
when all nodes load at once. It saturates 8 cores: there, seed 638679784 missed the recovery timeout of 45 s in five runs of six, without a wrong answer.

### Control plane

```sh
make build && go test ./test/scale -run NONE -bench . -query-nodes 1000
```

The coordinators, etcd and the store are real processes on one 8-core machine, with S3's latency. The query nodes, 16 proxies and 16 log owners
are **simulated**: they run the real node runtime over gRPC in one process, and hold no data. Each shard has 128 segments, 16 million rows and 4
replicas, and its manifest changes every 45 s.

| | 250 query nodes | 1,000 query nodes |
| --- | --- | --- |
| Shards, rows | 310, 5 billion | 1,250, 20 billion |
| From the coordinator's start until every replica is routed | 2.0 s | 6.3 s |
| From the leader's death until every node has its successor's directive | 2.3 s | 5.0 s |
| Leader's cores, memory | 0.30, 222 MiB | 1.08, 600 MiB |
| etcd messages per second | 324 | 1,074 |
| Bucket GETs, PUTs and LISTs per second | 62, 8, 2 | 215, 30, 3 |
| Directives per second, and their volume | 30, 1.2 MiB/s | 70, 4.7 MiB/s |

Four times the nodes cost at most four times as much. The failover moves no replica. Its time grows with the manifests, because a leader writes
its epoch to each of them; at this size, writes wait about 6.5 s if a log owner fails with the leader. Proxies connect to every query node, and a
query node to the owners of its logs; no other connections grow with the cluster.

### A thousand collections

```sh
bin/segue-dev bench --collections 1000 --shards 1 --rows 1000000 --query-nodes 4 --data-nodes 2 --proxies 2 \
  --search-rate 1000 --write-rate 5000 --idle 10s
```

| One run on 8 cores, at commit 68661bd | |
| --- | --- |
| Search p99: baseline, worst window | 5.2 ms, 17.6 ms |
| Restart, conversion | 5.9 s, 47 s |
| Failed searches | 0 |
| Recall@10 of the lowest stage | 1.000 |

At an earlier commit, creating, indexing and loading a collection took about 0.16 s. The idle cluster used 0.27 cores, and 366 MiB for a query node with 500 replicas.

## Figures of other pages

### The checker

On the servers of commit 83de687, with fresh seeds:

| Run | Seeds | Result |
| --- | --- | --- |
| 50 consecutive seeds of at least 2 minutes, with 1,503 faults, 17 at a time on 32 cores | 914490081 to 914490130 | No violation |
| `--rows 50000 --collections 3` | 858808878, 858808879 | No violation |
| `--secure` | 413594939, 413594940 | No violation |
| 256 query nodes | 784190699 | No violation |
| Coordinators, etcd and bucket down for 60 s each, on both generations | 617109432, 617109433 | No violation |
| The broken builds | | All 16 detected |

### REST beside gRPC

One client sent sequential requests to one proxy, with 768 dimensions and 1,000 stored rows. Each cell is the range of
three runs at commit c424bc6. The host was an AMD EPYC with a load average of about 170 from other work, so read the ratios, not the times.

| Request | Median latency, gRPC | REST | Proxy CPU, gRPC | REST |
| --- | --- | --- | --- | --- |
| Search, 1 vector, limit 10 | 0.76–0.93 ms | 0.77–1.07 ms | 0.55–0.64 ms | 0.62–0.76 ms |
| Search, 100 vectors | 10.8–12.0 ms | 14.0–14.7 ms | 2.8–3.9 ms | 5.5–6.4 ms |
| Get, 1 row | 0.53–0.70 ms | 0.51–0.70 ms | 0.52–0.66 ms | 0.53–0.66 ms |
| Get, 1,000 rows | 8.2–11.2 ms | 40.6–49.7 ms | 9.3–10.8 ms | 41.2–49.2 ms |
| Insert, 1 row | 10.7–10.8 ms | 10.6–10.8 ms | 1.5–1.8 ms | 1.2–1.5 ms |
| Insert, 1,000 rows | 17.5–21.0 ms | 43.7–49.9 ms | 12.2–13.2 ms | 38.8–43.2 ms |

The gap on large requests is the conversion of vectors to and from text. Use gRPC for bulk data.

```console
$ go run ./test/clients/transports --address PROXY_HOST:PORT --pid PROXY_PID --duration 800ms
```

### VectorDBBench

VectorDBBench 2.0.0 runs unmodified. These commands use SIFT1M from local fvecs files:

```console
$ pip install vectordb-bench==2.0.0
$ python test/clients/vectordbbench/make_dataset.py sift_base.fvecs sift_query.fvecs /tmp/sift
$ bin/segue-dev up --dir /tmp/cluster
$ vectordbbench milvusautoindex --uri http://127.0.0.1:19530 --case-type PerformanceCustomDataset \
    --custom-case-name sift --custom-dataset-name sift --custom-dataset-dir /tmp/sift --custom-dataset-size 1000000 \
    --custom-dataset-dim 128 --custom-dataset-metric-type L2 --custom-dataset-file-count 1 \
    --num-concurrency 1,8 --concurrency-duration 10
```

| Insert | Optimize | Recall at 100 | Serial p50, p99 | Searches/s, 1 and 8 clients |
| --- | --- | --- | --- | --- |
| 133 s | 36 s | 0.969 | 6.6 ms, 11.4 ms | 149, 878 |

This one run, at commit c424bc6, shows compatibility and recall, not capacity: the client and the whole cluster shared 8 cores of a host with
a load average of 120 to 210.

### MinIO

| Setup | Extent |
| --- | --- |
| MinIO and etcd, with TLS and tokens | The demo's upgrade; see below |
| Upgrade, rollback, etcd replacement at the same endpoints, snapshot restore, `standalone` | `make test`, with one process per node on loopback |
| Amazon S3 | Not run |
| The systemd unit | `systemd-analyze verify` (systemd 252); not run |
| The Kubernetes manifests | `kubernetes-validate` against the 1.32 schemas, strict; not run. The Dockerfile has not been built |

MinIO `RELEASE.2025-01-20T14-49-07Z` (one drive, on tmpfs) and etcd 3.4.16 (one member, client certificates
required) came from conda-forge. They shared 4 cores of an AMD EPYC host with the 11 nodes and the load generator.

```sh
SEGUE_S3_SECRET_KEY=... segue-dev bench --scenario demo --secure \
  --s3-endpoint https://127.0.0.1:23900 --s3-bucket demo --s3-access-key KEY --s3-tls-ca ca.pem \
  --etcd 127.0.0.1:23979 --etcd-tls-ca ca.pem --etcd-tls-cert cert.pem --etcd-tls-key key.pem
```

Four runs at commit fe3db90, each with 200,000 rows of 128 dimensions, about 400 searches/s and 1,000 written rows/s:

| Run | Failed searches | Wrong answers | Old files left | Lowest recall@10 | Restart | Conversion | Search p99: baseline, worst 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0 | 0 | 0 | 0.968 | 3.9 s | 21.5 s | 17 ms, 24 ms |
| 2 | 0 | 0 | 0 | 0.975 | 6.5 s | 21.3 s | 34 ms, 87 ms |
| 3 | 0 | 0 | 0 | 0.968 | 9.4 s | 20.9 s | 38 ms, 356 ms |
| 4 | 0 | 0 | 0 | 0.978 | 3.1 s | 20.8 s | 20 ms, 94 ms |

Builds and tests also ran on those cores during some runs, so the times are no performance result.

That MinIO release accepts `If-Match` on a missing key. Garbage collection does not depend on
that case being rejected.

### Tokens and TLS

One token check takes 127 to 145 ns and allocates nothing (`go test ./internal/security -bench Authorize`).

| Server CPU per search, and p99; alternating runs | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| No tokens, no TLS | 835 µs, 21.0 ms | 852 µs, 23.4 ms | 749 µs, 22.5 ms |
| Tokens, and TLS for clients and nodes | 822 µs, 22.2 ms | 900 µs, 30.0 ms | 750 µs, 29.4 ms |

These come from commit bd83c20 on 4 cores of a shared AMD EPYC host, with and without `--secure`. The load generator ran on the
same cores, and its own TLS work is part of the p99.

```sh
segue-dev bench --scenario demo --generation 2 --rows 50000 --seed N --search-rate 1500 --write-rate 0 \
  --strong-fraction 0 --filtered-fraction 0 --warmup 2s --baseline 8s
```

### Import and export

SIFT vectors of 128 dimensions, 4 shards, 2 replicas. `seguectl` and the whole of `segue-dev up` (10 nodes, etcd and the store, in
`/dev/shm`) shared 4 cores of a 32-core host whose load average was above 60, so these rates are lower bounds. Each import had a new
cluster. Ranges cover three runs; single figures are one run.

| Command | Rows | Rows/s | CPU of `seguectl` | Its memory |
| --- | --- | --- | --- | --- |
| Import fvecs | 1,000,000 | 163,000 to 179,000 | 1.7 to 2.0 s | 230 MiB |
| Import Parquet | 1,000,000 | 111,000 to 124,000 | 4.8 to 5.1 s | 134 MiB |
| Import JSON Lines | 1,000,000 | 76,000 | 8.1 s | 189 MiB |
| Import fvecs with `--create` | 10,000 | 30,000 to 36,000 (0.3 s) | 0.2 s | 54 MiB |
| Export fvecs | 1,000,000 | 222,000 to 235,000 | | |
| Export Parquet | 1,000,000 | 222,000 | | 202 MiB |
| Export JSON Lines | 1,000,000 | 194,000 | | 283 MiB |
| Export Parquet | 10,000 | 38,000 to 54,000 (0.2 s) | 0.2 s | 68 MiB |

### Workers

One task of 100,000 128-d rows with 2,040 lists and 4 threads, with a store in
memory, on a 32-core AMD EPYC host that was busy with other work. Range of three runs, at commit b2589d5, of
`go test ./internal/role/worker -run '^$' -bench . -benchtime 5x`:

| Task | Rows per second |
| --- | --- |
| Flush, generation 1 | 437,000–474,000 |
| Conversion from generation 1 to 2 | 420,000–695,000 |

### The maintenance scheduler

`go test -bench . ./internal/role/maintenance ./internal/compaction`, on one core of an AMD EPYC:

| operation | time |
| --- | --- |
| scheduling step after one change, 1,000 collections | 0.23 ms |
| the same, 1,250 shards of 128 segments (20 billion rows) | 0.59 ms |
| plan of one such shard | 0.22 ms |

An idle leader takes 4 steps per second.

### The placement planner

A directive omits the manifests, collection records and routes that the stream's previous one had, and a report repeats
a replica's dead row counts at most every 5 s. scaling.md has the figures for 1,000 nodes.

`go test ./internal/role/coordinator -run NONE -bench Pass` times the planner alone, for 1,000 query nodes and 4,000 shards
with 4 replicas each. On one core of a 32-core AMD EPYC host, the first placement takes 43 ms and a later pass 11 ms. An
idle leader runs two passes a second. The assignment in etcd has 138 kB.

### Replicas

`go test -run '^$' -bench . -count 3 ./internal/shard ./internal/filter`, on a 32-core AMD EPYC that ran other work (load
average 40). The shard has 1.7 million live rows in 9 segments, 100,000 tombstones and 20,000 unflushed rows. A row has an int64
key, an int64 field, a short string and an 8-d vector, so the figures exclude most vector costs. Ranges are over 3 runs at commit fa829f3,
which has no merged index.

| Operation | Format version 1 | Format version 2 |
| --- | --- | --- |
| Load from the local cache | 32-57 ms | 77-141 ms |
| Heap per row, with one scalar index | 23 bytes | 37 bytes |
| Apply a chunk of 100 upserts | 0.33-0.39 ms | 0.28-0.34 ms |
| Get one key | 0.6-0.9 µs | 0.8-1.0 µs |
| Query `id > x`, limit 100 | 50-53 µs | 61-65 µs |
| Count, indexed filter of 0.01% | 5-6 µs | 5-6 µs |
| Count, indexed filter of 50% | 3.4-3.8 ms | 3.4-6.4 ms |
| Count, arithmetic filter | 76-97 ms | 64-69 ms |

performance.md has the costs of searches. Parsing a filter of three comparisons takes 4 µs, and `id in [...]` with 100,000 keys 19-24 ms.

### Codebooks

A codebook of more than 512 lists, `L`, has about 4 √`L` *groups* of consecutive lists. Ranking scores each
group's int8 center, and then the lists of the best groups, as 4-bit offsets from their center.

| Purpose | Groups whose lists are scored |
| --- | --- |
| Assigning a row | 12 |
| The `n` best lists | A share of `f` √(`n` / `L`), and at least 20. Training selects `f`, typically 1, so that 0.2% of the neighbors are lost. |
| Levels | Those for 16 times the probe count, up to about 16,384 lists. A node that needs far more scores them itself. |

| Collection | Lists | Training | Ranking, without / with levels | Sent to each shard | Assigning a row |
| --- | --- | --- | --- | --- | --- |
| 10M × 128-d | 15,811 | 9 s on 3 cores | 16-21 / 29-42 µs | 0.8 / 7.0 kB | 2.6-3.7 µs |
| 2 billion × 768-d | 161,082 | 273 s on 6 cores | 373 / 797 µs | 2.2 / 20 kB | 60 µs |

These are for synthetic rows on a busy 32-core AMD EPYC virtual machine, from 3 runs and 1 run:

```sh
go test ./internal/ivf -run '^$' -bench Codebook -rows 2000000000 -dimension 768 -shards 256
```

### The log

```sh
go test ./internal/wal                                     # each rule, on simulated time
go test ./internal/wal -run RandomFaults -seed-count 150   # takeovers, pauses, lost responses and trims
go test ./internal/role/logowner -run '^$' -bench .
```

On a busy 32-core AMD EPYC host, the benchmarks give 199 to 206 MB/s for one log (loopback gRPC, 8 writers of 4 MiB
records, a store modelled as 15 ms plus 300 MiB/s) and 0.17 to 0.24 ms for a read index.

## Qdrant

The manual has the summary. Three alternated runs on 6 cores of a Zen 5 virtual machine, with SIFT vectors:

| Server CPU µs per search, 1 million rows | Segue | Qdrant 1.21.0, best configuration for the case |
| --- | --- | --- |
| No filter | 171, 178, 175 | 353, 298, 294 |
| 1% equality filter | 259, 256, 264 | 394, 372, 353 |
| 1% range filter | 264, 269, 245 | 544, 564, 532 |
| 1,900 written rows/s | 192, 205, 213 | 595, 719, 788 |

Qdrant had HNSW with `m` 24, one large segment per shard, rescoring and huge pages. The first and last rows used 8-bit TurboQuant and
`ef` 46; the filtered ones used int8, payload indexes with graph links, and `ef` 22 and 30. Its cluster used int8, `ef` 40, `wait=true`
and write consistency 1. Float32, 4-bit and 2-bit vectors were slower or missed the recall. Tuning took about 20 minutes; `uint8` storage,
`indexed_only` and `prevent_unoptimized` were not tried. It was built with a Rust 1.97 nightly and thin LTO.

## Capacity: 2 billion 768-d rows

**This page is an extrapolation.** The largest measured collections have 20 million 128-d rows (scaling.md) and
3 million 768-d rows, so the search cost is extended about 700 times. All vectors were synthetic.

The modelled cluster has 60 query nodes, 16 data nodes and 2 replicas. It serves 9,000 searches/s, 30% of them filtered, and
25,000 written rows/s, of which 16,250 have a vector.

### Result

| Question | Answer |
| --- | --- |
| Does the data fit? | Yes, on query nodes with 128 GB of RAM and 1 TB of NVMe. Generation 1 needs 384 GB of RAM. |
| Do 60 nodes of 32 cores carry the searches? | Yes: 7 to 10 cores each, and 13 to 20 during a restart or a failure. The margin depends on memory bandwidth. |
| Do the logs carry the writes? | Yes, at 12 MiB/s each, if the collection is created with at least 4 shards. |
| Does compaction keep up? | Yes, if the store and the budget allow 2.6 GB/s. Otherwise writes are refused. |
| How long does a rolling restart take? | About 4 minutes. |
| How long does the conversion take? | 1.6 hours with a budget of 5 GiB/s, and 8 hours with 1 GiB/s. |

### Measured costs

One thread of an 8-core AMD EPYC virtual machine, one run each, unless a page is linked.

| Cost at 768 dimensions | Value | Source |
| --- | --- | --- |
| Stored bytes per row, generation 1 / 2 | 3,216 / 4,028 | `segue-dev bench --scenario cold --rows 1000000` |
| Bytes per row that searches read, generation 1 / 2 | 3,176 / 880 | formats/index.md |
| Heap per row, generation 1 / 2 | 23 / 37 bytes | replicas.md; searches read the merged index instead of the mapped codes |
| Search time per code, at 1 and 3 million rows | 17 and under 11 ns | `go test ./internal/ivf -run NONE -bench Index -dimension 768 -rows N`, at the `baseline` tag |
| Training the codebook of 2 billion rows | 161,082 lists in 125 MB; 1,300 core-seconds and 8.2 GiB | index.md |
| Its calibrated probe count | 252 on average | the same |
| Ranking a query, without / with a filter | 0.37 / 0.80 ms | the same |
| Assigning a row | 60 µs, and 4 to 8 µs to encode it | the same, and `-bench Index` |
| Verifying a mapped file that is in memory | 7.7 to 9.5 GB/s | CRC-32C of 2 GiB, three runs |
| Loading a replica after that | 45 to 83 ns per row | replicas.md |

Assumed, not measured: NVMe reads 3 GB/s; the filtered 30% raise the mean cost of a search by a fifth; and dead rows add half to the
stored rows. The last two follow the 128-d figures in performance.md and in the
simulation of compaction, rounded up.

### Data

| Quantity | Live rows | With dead rows |
| --- | --- | --- |
| Bucket, generation 2 | 8.1 TB | 12 TB |
| Rows per query node | 67 million | 100 million |
| Disk per query node | 269 GB | 400 GB |
| RAM per query node, generation 2 | 61 GB | 92 GB |
| RAM per query node, generation 1 | 213 GB | 320 GB |

Shards split at 32 GiB, which gives 256 shards of about 120 segments, and 8 or 9 replicas per node. That is a fifth of the shards in
the control plane test. A data node needs 32 GiB of disk for each of its 4 tasks.

### Searches

A list has 12,400 rows, so 252 probes scan 3.3 million codes of 100 bytes. The probe count is itself extrapolated: training sees 5.2
million rows, and measures 400 probes for the 1,160 nearest rows. Recall at this size was not measured. A fit to real 128-d data,
rows^0.45 × (rows per list)^0.42, gives 2.0 million codes. The merged index omits most dead rows.

| Quantity | Unfiltered | With filters | With filters, one replica of 2 |
| --- | --- | --- | --- |
| CPU per search | 36 to 56 ms | 44 to 67 ms | the same |
| Cores per query node | 5 to 8 | 7 to 10 | 13 to 20 |
| Memory reads per query node | 50 GB/s | 60 GB/s | 120 GB/s |

A search goes to 30 nodes, each of which works for 1 to 2 ms. The proxies need about 14 cores in all: 0.5 ms to rank a query, and about
35 µs for each node. They send 2 GB/s of probes and levels. Use 8 proxies of 4 cores or more.

A restart keeps a node below 80% of its cores up to 21 ns per code. That needs the memory bandwidth in the table: a virtual machine
whose other cores were saturated took 23 to 39 ns per code, ranking and reranking included. On such nodes, or if real data needs twice
the probes, use 3 replicas on 90 nodes.

### Writes

| Quantity | Value |
| --- | --- |
| Log bytes | 48 MiB/s, 12 MiB/s in each of 4 logs |
| Indexing a row | 66 µs, on each replica and in the flush: 3 cores in all |
| Flushes | 4 per second, each of about 3,800 rows |

The children of a split keep their parent's log, so a collection that starts with one shard has one log for ever. See
one shard for that limit.

### Bucket requests

The prices are assumed: $0.005 per 1,000 PUTs, $0.0004 per 1,000 GETs and $0.023 per GB and month.

| Source | Requests per second | Per month |
| --- | --- | --- |
| Log chunks, as measured at S3's latency | 140 PUT | $1,840 |
| Flush outputs and manifests | 17 PUT | $220 |
| Compaction, if each row is written 10 times: 650 MB/s out, 1,950 MB/s in | 8 PUT, 470 GET | $600 |
| Gate polls of 100 nodes | 20 GET | $20 |
| Storage | | $280 |

The log's cost depends on the number of logs and on the store's latency, not on the write rate. The factor of 10 is a guess.

### Restart

A node verifies every cached file before it serves. If its files exceed three quarters of its memory (on Linux: the machine's or the control
group's), it evicts each generation 2 segment from the page cache after that check, so that the indexes stay. With two replicas, the
remaining node takes twice its searches, unless the drain permit finds nodes for temporary copies.

| Step, per node | Generation 1 files, in memory | Generation 2 files |
| --- | --- | --- |
| Verification | 27 s on one core | 90 s, from the disk |
| Key indexes and deletes | 3 to 6 s | 3 to 6 s |
| Replay of 60 s of the log | 4 s | 4 s |
| With an empty cache, at 1 GB/s | 3.5 min more | 4.5 min more |

Two replicas need two waves, and four need four. Set `--restart-timeout` to 10 minutes: at the default of 2, the coordinator would
begin to load a slow node's replicas elsewhere.

### Conversion

It reads 6.4 TB and writes 8.1 TB, and the replicas download 16.1 TB: 30.6 TB through the budget. Its 5.4
million GETs cost about $2. Encoding takes 4 core-hours, so the store bounds the time. No row is assigned again.

### Retraining

Training takes about 5 minutes on 6 cores of one data node. It then reassigns every row, which costs 33 core-hours and the traffic of a
conversion. Each process that ranks or assigns holds 200 MB per codebook, and needs 0.8 s to load it.

## Codecs

### Record

An upsert of 50 rows with a 128-d vector and four scalar fields, on one core of a 32-core AMD EPYC host
that was busy with other work. Range of three runs of `go test ./internal/format/record -run '^$' -bench .`:

| | Version 1 | Version 2 |
| --- | --- | --- |
| Bytes | 27,653 | 26,928 |
| Encode, µs | 27–35 | 19–28 |
| Decode, µs | 33–48 | 3.6–3.8 |

### Segment

120,000 rows with a 128-d vector and four scalar fields, on one core of a 32-core AMD EPYC host that was
busy with other work. Range of three runs of `go test ./internal/format/segment -run '^$' -bench .`:

| | Version 1 | Version 2 |
| --- | --- | --- |
| Bytes per row | 549 | 541 |
| Encode, GB of vectors per second | 3.8–4.7 | 3.1–3.3 |
| `Open` and `ReadVectors`, µs | 2–3 | 8–10 |

A bare copy of the vectors ran at 9.5–18 GB/s.

### Tombstone

100,000 random keys out of 10 million, from 2,000 chunks; string keys are `product-<n>`. One core of a
32-core AMD EPYC host that was busy with other work. Slowest of three runs of
`go test ./internal/format/tombstone -run '^$' -bench .`:

| | Version 1, integer | Version 2, integer | Version 1, string | Version 2, string |
| --- | --- | --- | --- | --- |
| Bytes per tombstone | 16 | 5.0 | 26.9 | 9.0 |
| Encode, ms | 1.0 | 21 | 0.8 | 53 |
| Decode, ms | 0.07 | 3.8 | 0.2 | 17 |

## The command of VectorDBBench

VectorDBBench 2.0.0 ran unmodified against the first release, with SIFT1M from local files:

```console
$ pip install vectordb-bench==2.0.0
$ python test/clients/vectordbbench/make_dataset.py sift_base.fvecs sift_query.fvecs /tmp/sift
$ bin/segue-dev up --dir /tmp/cluster
$ vectordbbench milvusautoindex --uri http://127.0.0.1:19530 --case-type PerformanceCustomDataset \
    --custom-case-name sift --custom-dataset-name sift --custom-dataset-dir /tmp/sift --custom-dataset-size 1000000 \
    --custom-dataset-dim 128 --custom-dataset-metric-type L2 --custom-dataset-file-count 1 \
    --num-concurrency 1,8 --concurrency-duration 10
```
