# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. `bugs/` has one file for each bug,
named by its ID. An entry describes the code of its time; the [manual](../README.md#documentation) describes the present.

## Searches: the index, filters and the read path

- [Verification of open cache files](search/cache-verification.md)
- [Changing an analyzer while earlier releases can serve it](search/revised-analyzers.md)
- [Conjunctions are evaluated from one byte per row and field](search/conjunctions.md)
- [Memory of version 2 files, and the headroom of conversion](search/conversion-memory.md)
- [Filters are evaluated lazily, with sorted permutations as indexes](search/filter-evaluation.md)
- [How a restarted replica learns which filters to index](search/filter-uses.md)
- [A selective filter reads only the code blocks that it matches](search/filtered-search.md)
- [Which searches get more than their effort](search/hard-queries.md)
- [Codes, kernels and the content of index version 2](search/index-codes.md)
- [Keyword search stores no terms, and scores with the statistics of the live rows](search/keyword-search.md)
- [16-bit vectors are stored at their width](search/sixteen-bit-vectors.md)
- [How many lists a search probes](search/index-probing.md)
- [What index version 2 and record version 2 leave out](search/index-v2-contents.md)
- [The proxy predicts how many levels a filter needs](search/level-prediction.md)
- [What a selective filter and a shop's search still cost](search/filter-costs.md)
- [Iterators without server state](search/iterators.md)
- [One key index per shard](search/key-index.md)
- [Grouped and hybrid search](search/grouped-and-hybrid-search.md)
- [A merged in-memory index against sorted runs, and 20-byte codes](search/merged-index.md)
- [Keeping the merged index through flushes and conversions](search/node-index.md)
- [Pages by offset](search/offset-pages.md)
- [A copy of the codes in the order of a filtered field](search/ordered-codes.md)
- [Overload](search/overload.md)
- [Prefixes of wide codes](search/prefix-codes.md)
- [When a search stops, if the nearest rows are gone](search/probe-widening.md)
- [The proxy's read path](search/proxy-read-path.md)
- [Replicas that stall, or have just restarted](search/stalling-replicas.md)
- [The admission of reads](search/read-admission.md)
- [Batching between proxy and query node](search/read-batching.md)
- [Decoding reads without allocation](search/read-codec.md)
- [The read scheduler](search/read-scheduler.md)
- [The worst window is a burst on a busy host](search/peak-load.md)
- [The cost of a search outside the index](search/request-cost.md)
- [The cost of a call, with many nodes on a saturated host](search/many-nodes.md)
- [How many hits a node returns, and who is asked again](search/share-counts.md)
- [Packed probes](search/packed-probes.md)
- [The transport between proxy and query node](search/read-transport.md)
- [Recall audits select the search effort](search/recall-audits.md)
- [Difficult queries have their own audits and effort](search/difficulty-ranges.md)
- [Rows that the stored index cannot find](search/regions.md)
- [Snapshots of a replica without copying](search/replica-views.md)
- [Resident ranges](search/resident-ranges.md)
- [Cold reads](search/cold-reads.md)
- [The load of a restarted query node](search/restart-load.md)
- [A first load on all cores](search/first-load.md)
- [What a restart and a conversion add to a search](search/restart-cost.md)
- [One effort instead of a second pass](search/search-effort.md)
- [The search loop](search/search-loop.md)
- [Batches in the search loop, and what else made a search cheaper](search/search-batches.md)
- [When a wide search can trust the centroids](search/uniform-lists.md)
- [The scan kernel reads a queue of groups](search/group-queue.md)
- [The stopping rule counts distinct lists](search/distinct-lists.md)
- [Attempts to halve an unfiltered search](search/fewer-bytes.md)
- [Compact rows in the merged order](search/compact-rows.md)
- [Ending a long search by the ranks of its hits lost recall](search/hit-ranks.md)
- [A search is bound by memory latency, not bandwidth](search/search-memory.md)
- [The messages of a search in the proxy](search/search-messages.md)
- [One stopping rule](search/stopping-rule.md)
- [Two-level ranking and training](search/two-level-ranking.md)
- [Searches during a reassignment](search/two-codebooks.md)
- [Removals are ordered with a replica's log](search/removal-order.md)
- [Retained views belong to the node](search/retained-views.md)
- [A replica departs only when its views are on one that stays](search/departing-replicas.md)
- [A first page is announced to the replica that will copy its view](search/announced-first-pages.md)
- [Sampling query vectors for audits](search/audit-sampling.md)
- [The first traffic on a cold cluster](search/cold-traffic.md)
- [What a query node keeps on the heap for a row](search/memory-per-row.md)

## The log and stored data

- [Partial upsert](log/partial-upsert.md)
- [A database is a prefix of names, and a record that uses generation 3 has version 2](control/databases.md)
- [The conditional append](log/conditional-append.md)
- [Conditional writes on MinIO](log/conditional-writes.md)
- [Missing and outdated records](log/damage.md)
- [Log sections name a hash range, not a shard](log/hash-range-log-sections.md)
- [Lead: large writes under `--max-write-bytes 40000`](log/lead-small-write-limit.md)
- [Fair shedding of writes](log/fair-shedding.md)
- [Restarted replicas overloaded the store](log/log-backfill.md)
- [Log commit: one chunk in flight, and a hedged PUT](log/log-commit.md)
- [The end of a log, and its damage](log/log-damage.md)
- [Following a log: a lossy stream, and gaps filled by the reader](log/log-follow.md)
- [A handover without a gap in the read index](log/log-handover.md)
- [Log takeover and deduplication](log/log-takeover.md)
- [One log at 25,000 768-d rows/s](log/log-throughput.md)
- [Segment version 2: Parquet that is searched in place](log/segment-format.md)
- [A log owner that alone has lost the bucket](log/stalled-log-owner.md)
- [Copies of small chunks instead of a second PUT in sequence](log/chunk-copies.md)
- [A successor asks a writing predecessor to stop](log/stop-requests.md)
- [A key queue times out its head](log/key-queue-heads.md)
- [A model test crosses each call with each change of the catalog](log/change-order-model.md)
- [Stores that differ from S3](log/store-differences.md)
- [What proves a success of the store](log/store-verification.md)
- [Batching the writes of a busy log](log/write-batching.md)
- [The write p99 of `headline`, and the cost of resend lookups](log/write-tail-latency.md)
- [Write stalls in a rolling restart](log/write-stalls.md)
- [A write that meets a schema change](log/writes-across-schema-changes.md)
- [A store that enforces its conditions only sometimes](log/unsafe-store.md)

## The control plane and operations

- [Which settings are accepted](control/accepted-settings.md)
- [Backups are images of a bucket](control/backups.md)
- [Changes of names](control/catalog-barrier.md)
- [Compaction that keeps up with the writes](control/compaction-debt.md)
- [The tombstones of a rewrite](control/rewrite-tombstones.md)
- [The rewrites of a bulk load](control/load-rewrites.md)
- [Merges that starved the conversion](control/conversion-share.md)
- [Compaction policy](control/compaction-policy.md)
- [When a client's compaction is complete](control/compaction-requests.md)
- [The control plane at 1,000 nodes, and its failover](control/control-plane-scale.md)
- [One stream per node carries the control plane](control/control-plane.md)
- [Design review](control/design-review.md)
- [The development cluster](control/development-cluster.md)
- [The downgrade](control/downgrade.md)
- [The restart of a whole cluster](control/whole-cluster-restart.md)
- [Drain permits: grant, hand over, deliver](control/drain-permits.md)
- [Predicting the load after a drain permit](control/permit-prediction.md)
- [Shifting the reads before a drain permit](control/read-shifting.md)
- [Binding a bucket to one etcd](control/etcd-binding.md)
- [Garbage collection](control/garbage-collection.md)
- [Features, the lower bound and the armed gate](control/gate-features-and-bounds.md)
- [Heap headroom](control/heap-headroom.md)
- [How a node proves its identity](control/node-identity.md)
- [Replica placement that restarts in two waves](control/placement.md)
- [How production systems upgrade, and what Segue takes from them](control/prior-art.md)
- [A rehearsal is a short conversion](control/rehearsal.md)
- [Which releases run beside this one](control/supported-releases.md)
- [One rollout procedure for every platform](control/rollout.md)
- [The bounds of a rollout](control/rollout-waits.md)
- [Comparing a canary's rows with those of the previous release](control/replica-comparison.md)
- [Added fields, partitions and TTL](control/schema-changes.md)
- [Slow machines](control/slow-machines.md)
- [Nodes that run and do no work](control/stalled-nodes.md)
- [Throttle](control/throttle.md)
- [What a conversion waits for](control/conversion-speed.md)
- [Undrop](control/undrop.md)
- [Keeping background work away from searches and the log](control/worker-scheduling.md)
- [Zones, and the pace of recovery](control/zones.md)
- [One cluster time, with gaps](control/cluster-time.md)
- [IDs after the repair of an outdated record](control/outdated-record-ids.md)
- [How a changed secret takes effect](control/token-rotation.md)
- [Which catalog calls the history keeps](control/unchanged-calls.md)
- [Backups under moving names and late requests](control/backup-faults.md)

## The client protocol

- [Import and export](protocol/bulk-import.md)
- [Import formats](protocol/import-formats.md)
- [Mapping errors and consistency onto the Milvus protocol](protocol/client-errors-and-consistency.md)
- [Review of the code against S3, etcd, gRPC and the Milvus clients](protocol/conformance-review.md)
- [Add-ons that send an idempotency key](protocol/idempotency-add-ons.md)
- [The gRPC transport of the public port](protocol/public-transport.md)
- [Admission before a request is read](protocol/request-admission.md)
- [A call reserves the sum of its expansions](protocol/request-memory.md)
- [Recognizing a resend](protocol/resends.md)
- [JSON for vectors in REST v2](protocol/rest-json.md)
- [Users and roles](protocol/users-and-roles.md)
- [One model of values](protocol/values.md)
- [Changes, copies and readers of the record of users and roles](protocol/access-record-history.md)
- [Logins that are not yet verified, and failed ones](protocol/failed-logins.md)
- [A resend is looked up before it is refused](protocol/refused-resends.md)
- [Unescaped keys in the cursors of iterators](protocol/iterator-cursors.md)
- [Input files that have two readings](protocol/import-ambiguity.md)

## Measurements and checks

- [The baseline commit](measurements/baseline.md)
- [Where the time goes at full size](measurements/where-the-time-goes.md), and [again in 0.8.0](measurements/where-the-time-goes-in-0.8.0.md)
- [Bugs found by `segue-dev verify`](measurements/bugs-found-by-verify.md)
- [Checking resends, filters and aliases](measurements/checker-scripts.md)
- [The duration of CI](measurements/ci-duration.md)
- [The cost of the write and catalog fixes](measurements/cost-of-fixes.md)
- [Figures of the first release](measurements/first-release-figures.md)
- [The first release beside other systems](measurements/first-release-peers.md)
- [What the small benchmarks did not predict](measurements/full-size-runs.md)
- [The upgrade of 101 million rows](measurements/hundred-million-rows.md)
- [The upgrade of 250 million rows](measurements/250-million-rows.md)
- [The cost of the load generator](measurements/generator-cost.md)
- [The budget of a search in 0.6.0, and the comparison with Qdrant](measurements/search-budget.md)
- [The cost of an idle cluster](measurements/idle-cost.md)
- [The upgrade on 60 query machines](measurements/sixty-machines.md)
- [The shop's features at 100,000 and 10 million rows](measurements/shop-features.md)
- [Synthetic vectors](measurements/synthetic-dataset.md)
- [What makes the worst window](measurements/worst-window.md)
- [What the fixes of 0.7.0 cost the main job](measurements/cost-of-fixes-in-0.7.0.md)
- [What the fixes of 0.8.0 cost the main job](measurements/cost-of-fixes-in-0.8.0.md)
- [What 0.8.0 and 0.9.0 cost the main job](measurements/cost-of-fixes-in-0.9.0.md)
- [The last checks of 0.9.0](measurements/last-checks-of-0.9.0.md)
