"""Checks that a planned restart waits for a search iterator, at the default settings."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import LocalCluster, start_cluster
from pymilvus import MilvusClient
from test_iterators import list_keys, read_pages

COLLECTION = "products"
ROW_COUNT = 200


def restart_query_nodes(cluster: LocalCluster) -> None:
    for node in cluster.read_state()["nodes"]:
        if node["role"] == "query":
            cluster.run_command("segue-dev", "node", "restart", node["id"])


def is_waiting_for_iterator(cluster: LocalCluster) -> bool:
    nodes = cluster.get_status()["nodes"]
    return any("search iterator" in node.get("drain_blocker", "") for node in nodes)


def test_search_iterator_survives_a_rolling_restart_after_writes(
    tmp_path: Path,
) -> None:
    with start_cluster(tmp_path / "cluster", 2, "--query-nodes=2") as cluster:
        client = MilvusClient(cluster.get_uri(), timeout=60)
        client.create_collection(COLLECTION, 2, metric_type="L2")
        keys = list(range(ROW_COUNT))
        client.insert(COLLECTION, [{"id": key, "vector": [1, key]} for key in keys])
        iterator = client.search_iterator(COLLECTION, [[0, 0]], batch_size=5)
        hits = read_pages(iterator, 1)
        # The flush omits the replaced rows, so no replica can build the view again.
        client.upsert(COLLECTION, [{"id": key, "vector": [2, -key]} for key in keys])
        client.flush(COLLECTION)
        with ThreadPoolExecutor(max_workers=1) as executor:
            restart = executor.submit(restart_query_nodes, cluster)
            while not restart.done() and not is_waiting_for_iterator(cluster):
                time.sleep(0.1)
            assert list_keys(hits + read_pages(iterator)) == keys
            restart.result()
