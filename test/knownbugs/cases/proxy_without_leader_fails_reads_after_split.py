"""One of two proxies cannot connect to the coordinators, and reaches all other nodes, etcd and the bucket. A shard then splits.
With `control`, the shard stays below --split-rows. With `move`, it does too, and its one replica moves to a new query node instead."""

import sys
import time
import urllib.request

from fault_helpers import DialRelay, get_port, is_control
from harness import Cluster, count_rows, report_result, try_call
from leads_helpers import call_rest

relay, is_move = DialRelay(int(sys.argv[2]) + 99), "move" in sys.argv[3:]
with (
    Cluster(
        "--server-flag=coordinator:--split-rows=1000",
        *["--replicas", 1, "--query-nodes", 1] * is_move,
        generation=3,
    ) as cluster,
    relay.run_node(cluster, "proxy-2"),
):
    proxy = cluster.get_node("proxy-2")
    client, other = (
        cluster.create_client(get_port(cluster.get_node("proxy-1")["public_address"])),
        cluster.create_client(get_port(proxy["public_address"])),
    )
    client.create_collection("items", dimension=2, num_shards=1)
    client.insert("items", [{"id": key, "vector": [key, 1]} for key in range(500)])
    assert count_rows(other, "items") == 500
    relay.block_nodes(cluster, "coordinator-1", "coordinator-2")
    client.insert(
        "items",
        [
            {"id": key, "vector": [key, 1]}
            for key in range(500, 900 if is_control or is_move else 1200)
        ],
    )
    client.flush("items")
    if is_move:
        cluster.run_dev("node", "add", "query")
        cluster.run_ctl(
            "node",
            "decommission",
            "query-1",
            "--endpoint",
            cluster.get_node("proxy-1")["public_address"],
            "--timeout",
            "40s",
        )
    time.sleep(30)
    result = try_call(count_rows, other, "items", timeout=12)
    readiness = try_call(
        lambda: (
            urllib.request.urlopen(
                f"http://{proxy['http_address']}/readyz", timeout=5
            ).status
        )
    )
    balanced_results = [
        try_call(
            call_rest,
            cluster.base_port,
            "entities/get",
            timeout_seconds=3,
            collectionName="items",
            id=[1],
        )
        for _ in range(8)
    ]
    print(
        cluster.run_ctl(
            "status",
            "--endpoint",
            cluster.get_node("proxy-1")["public_address"],
            check=False,
        ).stdout
    )
    report_result(
        "30 s after the change, the proxy answers reads or fails /readyz",
        f"/readyz {readiness}; count: {result}; {sum(isinstance(value, str) for value in balanced_results)} of 8 REST reads through the balancer time out",
        readiness == 200 and isinstance(result, str),
    )
