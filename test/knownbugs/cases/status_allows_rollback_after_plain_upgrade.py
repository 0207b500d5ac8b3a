"""After the documented upgrade from generation 1 has committed, `status` still allows a rollback, and `upgrade rollback` restarts nodes."""

import sys
import urllib.request

from harness import report_result
from upgrade_supervisor import SupervisedDeployment

is_control = "control" in sys.argv[3:]
with SupervisedDeployment(limits_generation=is_control) as deployment:
    deployment.start_release_cluster("current", 1)
    client, flags = deployment.create_client(), deployment.get_rollout_flags()
    client.create_collection("products", dimension=2)
    target_flags = ["--to", 2] if is_control else []
    if deployment.print_ctl(
        "upgrade",
        "run",
        *flags,
        *target_flags,
        "--canary-duration",
        "0",
        "--until",
        "finalized",
        "--yes",
        timeout_seconds=100,
        line_count=2,
    ).returncode:
        raise RuntimeError("the upgrade has failed")
    client.insert("products", [{"id": 1, "vector": [1, 2]}])
    status = deployment.wait_for_status(lambda status: status["gate"] == "committed")
    metrics = (
        urllib.request.urlopen(
            f"http://{deployment.nodes[deployment.get_leader()]['http_address']}/metrics"
        )
        .read()
        .decode()
    )
    metric = next(
        line
        for line in metrics.splitlines()
        if line.startswith("segue_rollback_allowed")
    )
    deployment.start_release("index-1", "current", 1)
    exit_status = deployment.processes["index-1"].wait(30)
    deployment.restart_events.clear()
    rollback = deployment.print_ctl("upgrade", "rollback", *flags, line_count=2)
    report_result(
        "the previous binary exits with 78, rollback_allowed is false, and `upgrade rollback` restarts no node",
        f"it exits with {exit_status}; rollback_allowed {status['rollback_allowed']}; {metric}; "
        f"`upgrade rollback` exits with {rollback.returncode} after {len(deployment.restart_events)} restarts",
        status["rollback_allowed"] or bool(deployment.restart_events),
    )
