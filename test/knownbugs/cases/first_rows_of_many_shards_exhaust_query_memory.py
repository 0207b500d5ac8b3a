"""The first unflushed row of a shard allocates a page of 128 KiB for each vector field, and the limit of unflushed rows
counts only the row. One insert of 1,000 rows (5 MB) into each of four collections with 256 shards and 10 vector fields
ends query nodes with 1 GiB. In the control, all keys belong to few shards, because each insert repeats 10 keys."""

import resource
import sys
import time

import numpy as np
from harness import Cluster, count_rows, report_result, try_call
from pymilvus import DataType

IS_CONTROL = "control" in sys.argv[3:]
LIMIT_BYTES, COLLECTION_COUNT, SHARD_COUNT, FIELD_COUNT, ROW_COUNT = (
    1 << 30,
    4,
    256,
    10,
    1000,
)
QUERY_NODE_IDS = ["query-1", "query-2"]

with Cluster(
    "--proxies",
    1,
    "--coordinators",
    1,
    "--data-nodes",
    1,
    "--stream-nodes",
    1,
    "--query-cores",
    2,
    generation=3,
) as cluster:
    for node_id in QUERY_NODE_IDS:
        resource.prlimit(
            cluster.get_node(node_id)["pid"],
            resource.RLIMIT_DATA,
            (LIMIT_BYTES, LIMIT_BYTES),
        )
    client, vector = cluster.create_client(), np.ones(128, np.float32)
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    for index in range(FIELD_COUNT):
        schema.add_field(f"vector_{index}", DataType.FLOAT_VECTOR, dim=128)
    names = [f"tenant_{index}" for index in range(COLLECTION_COUNT)]
    for name in names:
        client.create_collection(
            name, schema=schema, num_shards=SHARD_COUNT, timeout=60
        )
        count_rows(client, name, timeout=60)
    list_memory = lambda: [
        cluster.read_memory_mib(node_id) for node_id in QUERY_NODE_IDS
    ]
    empty_mib = list_memory()
    rows = [
        {
            "id": key % 10 if IS_CONTROL else key,
            **{f"vector_{index}": vector for index in range(FIELD_COUNT)},
        }
        for key in range(ROW_COUNT)
    ]
    outcomes = [
        str(try_call(client.insert, name, rows, timeout=10))[:22] for name in names
    ]
    time.sleep(5)
    memory = list_memory()
    reasons = [
        line
        for node_id in QUERY_NODE_IDS
        for line in cluster.read_log(node_id).splitlines()
        if line.startswith("fatal error")
    ]
    report_result(
        f"query nodes with {LIMIT_BYTES >> 20} MiB apply 20 MB of rows, or have them refused",
        f"{outcomes}; MiB before: {empty_mib}; after (None if ended): {memory}; {reasons}",
        None in memory,
    )
