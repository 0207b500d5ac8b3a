"""No proxy reaches one log owner, but the leader does. With `control`, the leader does not either."""

import sys
import time

from deployment import CheckedLoad, Deployment, DialRelay, call_rest
from harness import report_result

with Deployment() as deployment:
    relay = DialRelay(deployment.base_port + 40)
    for role in ["proxy", "coordinator"] if "control" in sys.argv[3:] else ["proxy"]:
        deployment.role_flags[role] = ["--dial-proxy", deployment.get_address(40)]
    deployment.start_cluster()
    load = CheckedLoad(deployment, row_count=500)
    deployment.wait_for_status(
        lambda status: (
            sum(len(node["logs"] or []) == 2 for node in status["nodes"]) == 2
        )
    )
    owner = next(
        node for node in deployment.get_status()["nodes"] if 0 in (node["logs"] or [])
    )
    owner_port = int(owner["address"].split(":")[1])
    relay.route_port = lambda port: None if port == owner_port else port
    relay.close_rerouted_connections()
    rows = [{"id": key, "vector": [1] * load.DIMENSION} for key in range(50)]
    start_time, error = time.time(), "no attempt"
    while error and time.time() - start_time < 55:
        time.sleep(0.5)
        error = call_rest(
            deployment.base_port,
            "entities/upsert",
            {"collectionName": "items", "data": rows},
            3,
        )[1]
    report_result(
        "the logs move, and a write succeeds",
        f"after {time.time() - start_time:.0f} s: {error or 'success'}",
        bool(error),
    )
