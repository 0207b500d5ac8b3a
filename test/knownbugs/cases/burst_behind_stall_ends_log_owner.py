"""32 upserts of 12 MB behind a bucket stall end a log owner with 600 MiB.

The control has 2 clients.
"""

import base64
import os
import resource
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from harness import Cluster, report_result, try_call
from pymilvus import DataType

DATA_LIMIT_BYTES = 600 << 20
CLIENT_COUNT = 2 if "control" in sys.argv[3:] else 32
ROW_COUNT, STALL_SECONDS, FLUSH_SECONDS = 200, 12, 10

with Cluster() as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
    owners = [
        node for node in cluster.read_config()["nodes"] if node["role"] == "stream"
    ]
    assert owners
    for node in owners:
        resource.prlimit(node["pid"], resource.RLIMIT_DATA, (DATA_LIMIT_BYTES,) * 2)
    clients = [cluster.create_client() for _ in range(CLIENT_COUNT)]
    schema = clients[0].create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=2)
    schema.add_field("text", DataType.VARCHAR, max_length=60_000)
    clients[0].create_collection("bulk", schema=schema, num_shards=4)
    generator = np.random.default_rng(0)
    texts = [
        base64.b64encode(generator.bytes(45_000)).decode() for _ in range(ROW_COUNT)
    ]
    for client in clients:
        client.upsert("bulk", [{"id": -1, "vector": [0.0, 1.0], "text": ""}])
    # The owners read their limits periodically.
    time.sleep(3)
    store_pid = cluster.get_node("store")["pid"]
    os.kill(store_pid, signal.SIGSTOP)
    try:
        for client_index, client in enumerate(clients):
            rows = [
                {"id": key, "vector": [0.0, 1.0], "text": text}
                for key, text in enumerate(texts, client_index * ROW_COUNT)
            ]
            executor.submit(try_call, client.upsert, "bulk", rows, timeout=20)
        time.sleep(STALL_SECONDS)
    finally:
        os.kill(store_pid, signal.SIGCONT)
    time.sleep(FLUSH_SECONDS)
    crashed_ids = [
        node["id"] for node in owners if "fatal error:" in cluster.read_log(node["id"])
    ]
    report_result("no crash", f"crashed nodes: {crashed_ids}", bool(crashed_ids))
