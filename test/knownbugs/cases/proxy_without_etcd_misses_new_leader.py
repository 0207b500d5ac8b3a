"""The proxies alone lose etcd, and then the leader and a log owner crash. With `control`, they keep etcd."""

import sys
import time

from deployment import CheckedLoad, Deployment, DialRelay, call_rest
from harness import report_result

with Deployment() as deployment:
    relay = DialRelay(deployment.base_port + 40)
    deployment.role_flags["proxy"] = ["--dial-proxy", deployment.get_address(40)]
    deployment.start_cluster()
    load = CheckedLoad(deployment, row_count=500)
    owner = next(
        node for node in deployment.get_status()["nodes"] if 0 in (node["logs"] or [])
    )
    leader_id = deployment.get_leader()
    if "control" not in sys.argv[3:]:
        relay.route_port = lambda port: (
            None if port == deployment.base_port + 2 else port
        )
        relay.close_rerouted_connections()
    deployment.kill_process(leader_id)
    deployment.kill_process(owner["id"])
    time.sleep(20)
    rows = [{"id": key, "vector": [1] * load.DIMENSION} for key in range(50)]
    error = call_rest(
        deployment.base_port,
        "entities/upsert",
        {"collectionName": "items", "data": rows},
    )[1]
    report_result(
        "the proxies learn the new owner, and a write succeeds",
        error or "success",
        bool(error),
    )
