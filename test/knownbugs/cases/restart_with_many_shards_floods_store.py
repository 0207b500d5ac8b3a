"""A query node with 3,072 empty shards that restarts under 150 one-row inserts a second opens over 10,000 connections to the
bucket, grows to gigabytes and does not become ready: each shard reads the same log chunks by itself."""

import contextlib
import os
import resource
import sys
import threading
import time
import urllib.request

from harness import Cluster, report_result, try_call

IS_CONTROL = "control" in sys.argv[3:]
(
    COLLECTION_COUNT,
    SHARD_COUNT,
    READY_TIMEOUT_SECONDS,
    MAX_DESCRIPTOR_COUNT,
    MEMORY_LIMIT_BYTES,
) = 12, 256, 45, 4000, 6 << 30
VECTOR = [1.0, 2.0, 3.0, 4.0]


def insert_rows(client, stop_event, results):
    deadline = time.time() + 100
    while time.time() < deadline and not stop_event.wait(0.025):
        results.append(
            try_call(
                client.insert,
                "events",
                [{"id": time.time_ns(), "vector": VECTOR}],
                timeout=5,
            )
        )


def is_ready(node):
    return (
        try_call(
            lambda: (
                urllib.request.urlopen(
                    f"http://{node['http_address']}/readyz", timeout=1
                ).status
            )
        )
        == 200
    )


with Cluster("--query-cores", 2) as cluster:
    client = cluster.create_client()
    for index in range(COLLECTION_COUNT):
        client.create_collection(f"tenant_{index}", 4, num_shards=SHARD_COUNT)
    client.create_collection("events", 4, num_shards=4)
    stop_event, results = threading.Event(), []
    for _ in range(0 if IS_CONTROL else 8):
        threading.Thread(
            target=insert_rows, args=(client, stop_event, results), daemon=True
        ).start()
    time.sleep(20)
    earlier_mib = cluster.read_memory_mib("query-1")
    cluster.run_dev("node", "restart", "query-1")
    node, start_time, descriptor_count, ready_count = (
        cluster.get_node("query-1"),
        time.time(),
        0,
        0,
    )
    resource.prlimit(
        node["pid"], resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES)
    )
    while time.time() < start_time + READY_TIMEOUT_SECONDS and ready_count < 10:
        with contextlib.suppress(OSError):
            descriptor_count = max(
                descriptor_count, len(os.listdir(f"/proc/{node['pid']}/fd"))
            )
        ready_count = ready_count + 1 if is_ready(node) else 0
        time.sleep(0.2)
    stop_event.set()
    report_result(
        f"query-1 is ready within {READY_TIMEOUT_SECONDS} s, and has at most {MAX_DESCRIPTOR_COUNT} descriptors",
        f"{'ready' if ready_count else 'not ready'} after {time.time() - start_time:.0f} s; {descriptor_count} descriptors; "
        f"peak {cluster.read_memory_mib('query-1', 'VmHWM')} MiB, and {earlier_mib} MiB before the restart; "
        f"{sum(isinstance(result, str) for result in results)} of {len(results)} inserts failed",
        not ready_count or descriptor_count > MAX_DESCRIPTOR_COUNT,
    )
