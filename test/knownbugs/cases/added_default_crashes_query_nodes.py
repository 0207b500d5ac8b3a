"""A query node repeats the default of an added field for each row of its largest segment, on the heap and without a check of its memory.
Four fields with defaults of 256 bytes end both replicas of a collection of under 100 MiB. With `control`, the defaults have one byte."""

import contextlib
import resource
import sys
import time

from fault_helpers import is_control, run_process
from harness import Cluster, count_rows, report_result, try_call
from pymilvus import DataType

DATA_LIMIT_BYTES, NODE_IDS, ROW_COUNT, FIELD_COUNT = (
    1 << 30,
    ("query-1", "query-2"),
    1200000,
    4,
)

with Cluster("--query-cores", 2, generation=3) as cluster:
    client = cluster.create_client()
    cluster.import_rows("points", ROW_COUNT, 4, shard_count=1)
    client.flush("points")
    client.compact("points")
    cluster.wait_until_idle()
    print(
        "rows of the segments:",
        [segment.num_rows for segment in client.list_persistent_segments("points")],
    )
    for node_id in NODE_IDS:
        resource.prlimit(
            cluster.get_node(node_id)["pid"],
            resource.RLIMIT_DATA,
            (DATA_LIMIT_BYTES, DATA_LIMIT_BYTES),
        )
    time.sleep(3)
    for index in range(FIELD_COUNT):
        print(
            "MiB of the query nodes:",
            [cluster.read_memory_mib(node_id) for node_id in NODE_IDS],
            flush=True,
        )
        default = str(index) * (1 if is_control else 256)
        result = try_call(
            client.add_collection_field,
            "points",
            f"note_{index}",
            DataType.VARCHAR,
            max_length=256,
            nullable=True,
            default_value=default,
            timeout=20,
        )
        print("add_collection_field:", result or "success")
        time.sleep(2)
    crashed_ids = [
        node_id for node_id in NODE_IDS if "fatal error:" in cluster.read_log(node_id)
    ]
    if "restart" in sys.argv[3:]:
        with contextlib.ExitStack() as stack:
            commands = {
                node_id: [
                    "prlimit",
                    f"--data={DATA_LIMIT_BYTES}",
                    *cluster.get_node(node_id)["command"],
                ]
                for node_id in crashed_ids
            }
            processes = [
                stack.enter_context(run_process(cluster, node_id, command))
                for node_id, command in commands.items()
            ]
            time.sleep(25)
            print(
                "exit statuses after a restart with the same limit:",
                [process.poll() for process in processes],
            )
    report_result(
        "the fields are added or refused, and reads continue",
        f"out of memory: {crashed_ids}; count: {try_call(count_rows, client, 'points', timeout=10)}",
        bool(crashed_ids),
    )
