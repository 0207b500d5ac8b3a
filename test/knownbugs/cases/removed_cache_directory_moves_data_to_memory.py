"""A running query node's cache directory is removed. The node never creates it again, and keeps every later file in anonymous memory.

Kind: a fallback for a full disk that never ends. A node whose data exceeds its memory would be killed. An exit is a correct fix too.
"""

import shutil
import time

from harness import Cluster, get_directory_mib, report_result

with Cluster() as cluster:
    cache_directory = cluster.directory / "data/query-1"
    shutil.rmtree(cache_directory)
    cluster.import_rows("products", 50000, 512, shard_count=1)
    cluster.create_client().flush("products")
    cluster.wait_until_idle()
    time.sleep(20)
    memory_mib = {
        node_id: cluster.read_memory_mib(node_id) for node_id in ("query-1", "query-2")
    }
    cache_mib = {
        node_id: get_directory_mib(cluster.directory / "data" / node_id)
        for node_id in memory_mib
    }
    report_result(
        "query-1 caches its files on disk, as query-2 does",
        f"cache MiB {cache_mib}, anonymous MiB {memory_mib}",
        memory_mib["query-1"] is not None
        and cache_mib["query-1"] < cache_mib["query-2"] / 4,
    )
