"""With 20 shards on 20 nodes, the proxy sends one plain search in six to every shard a second time."""

from harness import report_result
from restart_helpers import IS_CONTROL, RestartDeployment, require

SHARD_COUNT, SEARCH_COUNT, MAX_REPEATED_SHARE = 6 if IS_CONTROL else 20, 800, 0.05
with RestartDeployment(query_core_count=1) as deployment:
    # One replica excludes hedges, and a fixed probe_count excludes audits.
    deployment.role_flags["coordinator"] += ["--replicas", "1"]
    deployment.start_cluster(
        coordinator=1, proxy=1, query=SHARD_COUNT, data=1, stream=1
    )
    vectors = deployment.import_rows("items", 100000, 16, shard_count=SHARD_COUNT)
    require(
        len(
            {
                shard["serving_nodes"][0]
                for shard in deployment.get_collection("items")["shards"]
            }
        )
        == SHARD_COUNT,
        "two shards share a node",
    )
    count_reads = lambda: sum(
        deployment.sum_metric(node_id, "query_reads_total")
        for node_id in deployment.list_running_nodes("query")
    )
    client, start_count = deployment.create_client(), count_reads()
    for vector in vectors[:SEARCH_COUNT]:
        client.search(
            "items", [vector], limit=10, search_params={"params": {"probe_count": 16}}
        )
    reads_per_shard = (count_reads() - start_count) / SEARCH_COUNT / SHARD_COUNT
    report_result(
        f"each of {SHARD_COUNT} shards executes at most {1 + MAX_REPEATED_SHARE} reads per search",
        f"{reads_per_shard:.3f}",
        reads_per_shard > 1 + MAX_REPEATED_SHARE,
    )
