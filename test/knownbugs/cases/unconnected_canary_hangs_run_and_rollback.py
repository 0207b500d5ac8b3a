"""If the restarted nodes register but cannot connect to the leader, `upgrade run` ignores --start-timeout and `upgrade rollback` waits without end."""

import collections
import sys

from harness import report_result
from upgrade_supervisor import SupervisedDeployment

is_control = "control" in sys.argv[3:]
with SupervisedDeployment(has_tokens=True) as deployment:
    deployment.start_release_cluster("7225549", 3)
    deployment.create_client().create_collection("products", dimension=2)
    start_release, flags = deployment.start_release, deployment.get_rollout_flags()
    (deployment.directory / "other-token").write_text("another-node-token-0123456789")
    # The query nodes of the new release get a wrong configuration. In the control, that makes them exit.
    wrong_flag = (
        "--unknown-flag"
        if is_control
        else f"--node-token-file={deployment.directory / 'other-token'}"
    )
    deployment.start_release = lambda node_id, release, generation: start_release(
        node_id,
        release,
        generation,
        [wrong_flag] if release == "current" and node_id.startswith("query") else [],
    )
    run = deployment.print_ctl(
        "upgrade",
        "run",
        *flags,
        "--start-timeout",
        "10s",
        timeout_seconds=35,
        line_count=3,
    )
    deployment.target_release = "7225549"
    deployment.restart_events.clear()
    rollback = deployment.print_ctl(
        "upgrade",
        "rollback",
        *flags,
        "--build",
        "0.5.0",
        timeout_seconds=50,
        line_count=3,
    )
    builds = collections.Counter(
        node["build"] for node in deployment.get_status()["nodes"]
    )
    report_result(
        "the run halts after --start-timeout, and the rollback returns every node to 0.5.0",
        f"the run has halted: {'halted' in run.stderr}; the rollback exits with {rollback.returncode} after {len(deployment.restart_events)} restarts; builds {dict(builds)}",
        "halted" not in run.stderr or rollback.returncode != 0,
    )
