"""While both replicas of a shard load, a proxy repeats each waiting search to both of them 40 times per second."""

import time

from harness import report_result
from restart_helpers import (
    IS_CONTROL,
    RestartDeployment,
    SearchLoad,
    StoreRelay,
    is_data_file,
    require,
    wait_until,
)

MAX_CALLS_PER_SEARCH = 10
with RestartDeployment() as deployment:
    deployment.start_cluster(coordinator=1, proxy=1, query=2, data=1, stream=1)
    vectors = deployment.import_rows("items", 20000, 128)
    node_ids = deployment.list_running_nodes("query")[: 1 if IS_CONTROL else 2]
    # The loads last until the script releases their downloads.
    relay = StoreRelay(deployment, 40)
    relay.get_rate = lambda key: 0 if is_data_file(key) else float("inf")
    for node_id in node_ids:
        deployment.kill_process(node_id)
    for node_id in node_ids:
        deployment.wipe_cache(node_id)
        deployment.start_node(node_id, flags=relay.flags)
    require(
        wait_until(
            lambda: all(
                any(
                    "replica_serving" in name
                    for name in deployment.read_metrics(node_id)
                )
                for node_id in node_ids
            ),
            30,
        ),
        "no assignment",
    )
    time.sleep(1)
    load = SearchLoad(deployment.base_port, "items", vectors, 25, timeout_seconds=30)
    time.sleep(8)
    load.rate = 0
    relay.get_rate = lambda key: float("inf")
    load.stop()
    refused_count = sum(
        deployment.sum_metric(node_id, "query_failed_reads_total", "unavailable")
        for node_id in node_ids
    )
    calls_per_search = refused_count / load.counts["sent"]
    report_result(
        f"the loading nodes get at most {MAX_CALLS_PER_SEARCH} calls for each search",
        f"{refused_count:.0f} refused calls for {dict(load.counts)} searches in 8 s: {calls_per_search:.0f} each",
        calls_per_search > MAX_CALLS_PER_SEARCH,
    )
