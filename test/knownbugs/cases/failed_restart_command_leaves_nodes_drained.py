"""After a restart command has failed without effect, as ssh does with a wrong key, `upgrade run` exits and leaves its nodes drained."""

import sys
import time
import urllib.request

from harness import report_result, try_call
from upgrade_supervisor import SupervisedDeployment

is_control = "control" in sys.argv[3:]
with SupervisedDeployment() as deployment:
    deployment.start_release_cluster("7225549", 3)
    client = deployment.create_client()
    client.create_collection("products", dimension=2)
    client.insert("products", [{"id": key, "vector": [1, key]} for key in range(10)])
    flags = deployment.get_rollout_flags()
    if not is_control:
        flags[-1] = "echo 'Permission denied (publickey).' >&2; exit 255"
    result = deployment.print_ctl(
        "upgrade", "run", *flags, "--canary-duration", "1s", line_count=8
    )
    time.sleep(10)
    drained_ids = [
        node["id"]
        for node in deployment.get_status()["nodes"]
        if node["drain_permitted"]
    ]
    is_reported = "drain" in result.stderr
    readiness = {
        node_id: try_call(
            lambda node_id=node_id: (
                urllib.request.urlopen(
                    f"http://{deployment.nodes[node_id]['http_address']}/readyz"
                ).status
            )
        )
        for node_id in ("proxy-1", "proxy-2")
    }
    report_result(
        "no node stays drained, or the error says so",
        f"exit status {result.returncode}; drained 10 s later: {drained_ids}; the error mentions that: {is_reported}; /readyz: {readiness}",
        bool(drained_ids) and not is_reported,
    )
