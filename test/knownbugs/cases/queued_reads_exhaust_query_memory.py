"""A query node limits its waiting reads by count and by estimated time, but not by bytes. Each proxy admits 512 MiB of
requests, so a burst of batch searches (6 MB each) through eight proxies ends query nodes with 1 GiB.
The control sends the same burst through one proxy."""

import collections
import resource
import sys
import time

import grpc
import numpy as np
from harness import Cluster, report_result
from pymilvus.client.prepare import Prepare

IS_CONTROL = "control" in sys.argv[3:]
LIMIT_BYTES, CALL_COUNT, QUERY_COUNT, DIMENSION = 1 << 30, 320, 2000, 768
QUERY_NODE_IDS = ["query-1", "query-2"]

with Cluster(
    "--proxies",
    8,
    "--coordinators",
    1,
    "--data-nodes",
    1,
    "--stream-nodes",
    1,
    "--query-cores",
    1,
    "--server-env",
    "GOMAXPROCS=2",
    generation=3,
) as cluster:
    for node_id in QUERY_NODE_IDS:
        resource.prlimit(
            cluster.get_node(node_id)["pid"],
            resource.RLIMIT_DATA,
            (LIMIT_BYTES, LIMIT_BYTES),
        )
    client = cluster.create_client()
    cluster.import_rows("products", 20000, DIMENSION, shard_count=2)
    cluster.wait_until_idle(60)
    queries = np.random.default_rng(1).standard_normal(
        (QUERY_COUNT, DIMENSION), dtype=np.float32
    )
    body = Prepare.search_requests_with_expr(
        collection_name="products",
        data=queries.tolist(),
        anns_field="vector",
        param={},
        limit=10,
        consistency_level="Bounded",
    ).SerializeToString()
    idle_mib = [cluster.read_memory_mib(node_id) for node_id in QUERY_NODE_IDS]
    calls = [
        grpc.insecure_channel(address).unary_unary(
            "/milvus.proto.milvus.MilvusService/Search"
        )
        for address in cluster.read_config()["proxies"][: 1 if IS_CONTROL else 8]
    ]
    futures = [
        calls[index % len(calls)].future(body, timeout=20)
        for index in range(CALL_COUNT)
    ]
    code_counts = dict(collections.Counter(future.code().name for future in futures))
    time.sleep(2)
    peaks = [cluster.read_memory_mib(node_id, "VmHWM") for node_id in QUERY_NODE_IDS]
    reasons = [
        line
        for node_id in QUERY_NODE_IDS
        for line in cluster.read_log(node_id).splitlines()
        if line.startswith("fatal error")
    ]
    report_result(
        f"query nodes with {LIMIT_BYTES >> 20} MiB answer or refuse each read",
        f"{CALL_COUNT} calls of {len(body) // 1024} KiB: {code_counts}; MiB before: {idle_mib}; peak (None if ended): {peaks}; {reasons}",
        None in peaks,
    )
