"""`node decommission` has returned for a query node, which may now be removed. `upgrade run` is then repeated, although every node is on its target.
With `control`, `upgrade plan` runs instead."""

import sys
import time

from deployment import Deployment, call_rest
from harness import report_result

is_control = "control" in sys.argv[3:]
with Deployment() as deployment:
    deployment.start_cluster(query=4)
    client = deployment.create_client()
    client.create_collection("products", dimension=2, num_shards=16)
    client.insert("products", [{"id": key, "vector": [1, key]} for key in range(1000)])
    deployment.wait_until_healthy()
    leaving_ids = ["query-3", "query-4"]
    result = deployment.run_ctl("node", "decommission", *leaving_ids)
    assert result.returncode == 0, result.stderr
    print("decommission:", result.stdout.strip().splitlines()[-2:])
    inventory = deployment.directory / "inventory"
    inventory.write_text(
        "".join(
            f"{node_id} {node['role']}\n" for node_id, node in deployment.nodes.items()
        )
    )
    result = deployment.run_ctl(
        "upgrade",
        *(
            ["plan"]
            if is_control
            else [
                "run",
                "--inventory",
                inventory,
                "--restart-command",
                "false",
                "--canary-duration",
                "1s",
            ]
        ),
    )
    print(f"exit status {result.returncode}:", result.stdout, result.stderr)
    is_reported = "decommission" in result.stdout + result.stderr
    deadline = time.time() + 40
    while time.time() < deadline:
        nodes = [
            node
            for node in deployment.get_status()["nodes"]
            if node["id"] in leaving_ids
        ]
        if all(node["replica_count"] >= 8 for node in nodes):
            break
        time.sleep(1)
    states = {
        node["id"]: (node["drain_requested"], node["replica_count"]) for node in nodes
    }
    time.sleep(3)
    for node_id in leaving_ids:
        deployment.kill_process(node_id)
    start_time, failure_count, max_seconds = time.time(), 0, 0
    while time.time() < start_time + 8:
        call_time = time.time()
        failure_count += (
            call_rest(
                deployment.base_port,
                "entities/query",
                {
                    "collectionName": "products",
                    "filter": "",
                    "outputFields": ["count(*)"],
                },
            )[1]
            is not None
        )
        max_seconds = max(max_seconds, time.time() - call_time)
        time.sleep(0.05)
    print(
        f"after both hosts are switched off: {failure_count} reads failed, the slowest took {max_seconds:.1f} s, under-replicated shards:",
        deployment.get_status()["under_replicated_shard_count"],
    )
    report_result(
        "both nodes stay decommissioned without replicas, or the command reports the cancellation",
        f"(drain requested, replicas): {states}",
        not is_reported
        and any(
            not is_requested or replica_count
            for is_requested, replica_count in states.values()
        ),
    )
