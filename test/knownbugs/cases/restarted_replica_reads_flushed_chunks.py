"""If its shard is flushed while a restarted replica loads, the replica reads every flushed chunk from the bucket before it
serves, although it has loaded the segment that has their rows."""

import re
import time

from harness import report_result
from restart_helpers import (
    IS_CONTROL,
    RestartDeployment,
    StoreRelay,
    is_data_file,
    require,
    wait_until,
)

CHUNK_COUNT, MAX_READ_COUNT = 700, 260
with RestartDeployment() as deployment:
    deployment.role_flags["coordinator"] += ["--flush-interval", "10m"]
    trim_relay = StoreRelay(deployment, 41)
    deployment.role_flags["coordinator"] += trim_relay.flags
    deployment.start_cluster(coordinator=1, proxy=1, query=2, data=1, stream=1)
    client = deployment.create_client()
    client.create_collection("items", dimension=8, metric_type="L2")
    insert_row = lambda key: client.insert(
        "items", [{"id": key, "vector": [float(key)] * 8}]
    )
    insert_row(0)
    client.flush("items")
    [insert_row(key) for key in range(1, CHUNK_COUNT + 1)]
    deployment.set_store_conditions(latency_p50_ms=15, latency_p99_ms=120)

    # The first load lasts until the script releases its download.
    relay = StoreRelay(deployment, 40)
    relay.get_rate = lambda key: 0 if is_data_file(key) else float("inf")
    deployment.kill_process("query-2")
    deployment.wipe_cache("query-2")
    deployment.start_node("query-2", flags=relay.flags)
    require(
        wait_until(lambda: any(map(is_data_file, relay.get_keys)), 30),
        "query-2 has not begun to load",
    )
    time.sleep(5)
    if not IS_CONTROL:
        # The trim of a large log follows its flush by about 20 s.
        trim_relay.get_rate = lambda key: 0 if key.startswith("trim/") else float("inf")
        client.flush("items")
        insert_row(CHUNK_COUNT + 1)
        time.sleep(3)
    relay.get_rate = lambda key: float("inf")
    release_time, list_chunk_keys = (
        time.time(),
        lambda: {
            key for key in list(relay.get_keys) if re.fullmatch(r"logs/0/\w*\d\w*", key)
        },
    )
    require(
        wait_until(
            lambda: deployment.sum_metric("query-2", "replica_rows") >= CHUNK_COUNT,
            60,
            0.02,
        ),
        "query-2 has not loaded the rows",
    )
    loaded_count, load_seconds = len(list_chunk_keys()), time.time() - release_time
    require(
        wait_until(
            lambda: deployment.sum_metric("query-2", "replica_serving"), 60, 0.02
        ),
        "query-2 does not serve",
    )
    report_result(
        f"query-2 reads at most {MAX_READ_COUNT} of the {CHUNK_COUNT} chunks from the bucket",
        f"it had their rows after {loaded_count} chunks ({load_seconds:.1f} s), and served after {len(list_chunk_keys())} ({time.time() - release_time:.1f} s)",
        len(list_chunk_keys()) > MAX_READ_COUNT,
    )
