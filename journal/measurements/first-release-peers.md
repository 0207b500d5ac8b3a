# The first release beside other systems

**Measured on the first release**, with real 128-d SIFT descriptors, L2 and k = 10, on a Zen 5 virtual machine. Ranges cover three alternated
runs. The peers were tuned to a recall@10 of 0.95 on 2,000 queries, and every system was measured on 8,000 others.

## Qdrant

Qdrant is the best peer that was measured. It too upgraded under load without a failed request or a lost write. The servers shared 6
cores, and Segue's CPU time includes etcd and the store emulator. Segue had its default settings, and a recall of at least 0.97.

| | Segue | Qdrant 1.21.0 |
| --- | --- | --- |
| **1 million rows, one replica** | | |
| CPU µs per search at saturation | 171-178 | 294-353 |
| With a 1% equality filter | 256-264 | 353-394 |
| With a 1% range filter | 245-269 | 532-564 |
| With 1,900 written rows/s | 192-213 | 595-788 |
| p50 at 5,000 searches/s, ms | 2.2-2.4 | 1.3-1.6 |
| **2 million rows, 3 shards, 2 replicas; 750 searches/s, 2,000 written rows/s** | | |
| Write p50, ms | 58-60 | 5-6 |
| Search p99 before the upgrade, ms | 2.4-2.8 | 14-21 |
| Restart: duration, s | 3.8-4.1 | 18-24 |
| Restart: search p99 of the worst 10 s, ms | 5.8-6.7 | 157-847 |
| Restart: write p99, ms | 190-236 | 3,471-7,571 |
| Format change: duration, s | 43-56 | 171-206 |
| Format change: search p99 of the worst 10 s, ms | 6.0-7.8 | 69-111 |

Qdrant is better in four ways:

- It acknowledges a write ten times sooner, after a flush to local storage (here tmpfs). Segue waits for a PUT.
- Its median search is faster at moderate load, because it has no proxy and no batching delay.
- An equality filter costs it nothing extra, and Segue 50%. Its graphs for that took 808 core-seconds to build, and Segue's whole load 53.
- It is simpler to deploy: 3 identical processes, against 10 nodes, etcd and an object store.

Qdrant was built from source with an older compiler than it declares, and tuned briefly, so an official binary may be faster. Its restart went from 1.20.4 to 1.21.0.
In the run with 847 ms, a node was stopped before its predecessor had recovered; two restarts with longer pauses had 57 and 105 ms. Its format change is
one of quantization, which rebuilds the graphs. It used 4 to 6 cores and Segue 1.4 to 2.4, which explains part of the latency gap. At twice these
rates, only Segue kept up. The generator of this comparison is not in the repository.

## Milvus, pgvector and libraries

1 million rows, with 4 cores for the server and 4 for closed-loop Python clients. Segue's `probe_count` was lowered to the same recall, its
figures omit etcd and the store, and the clients did not saturate it. Milvus is the embedded server of the `milvus` package, which is older than the current release.

| System | CPU µs per search | With 1,900 offered rows/s | Rows/s loaded and indexed |
| --- | --- | --- | --- |
| Segue | 244-348 | 331-453 | 64,700 |
| Milvus 2.3.5, HNSW | 1,510-2,120 | 5,170-6,770 | 9,810 |
| Milvus 2.3.5, SCANN | 1,460-2,410 | 3,820-8,560 | 20,400 |
| pgvector 0.8.1, HNSW on `halfvec` | 2,930-3,020 | 4,670-5,590, with under a tenth acknowledged | 5,430 |
| FAISS 1.16.1 FastScan, in process, batched | 77-152 | | 188,000 |
| ScaNN 1.4.2, in process, batched | 192-251 | | 64,300 |

```sh
python3 -m venv /tmp/peers && /tmp/peers/bin/pip install -r tools/peers/requirements.txt
micromamba create -y -p /tmp/postgres -c conda-forge postgresql=18.6 pgvector=0.8.1
# As root. Milvus listens on every interface, so the run gets a network namespace with only loopback.
taskset -c 0-7 unshare -n sh -c 'ip link set lo up && /tmp/peers/bin/python tools/peers/compare.py --seconds 3 \
  --base sift_base.fvecs --queries sift_query.fvecs --postgres-bin-directory /tmp/postgres/bin --json peers.json'
```
