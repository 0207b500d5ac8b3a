"""A leader change during `upgrade finalize` makes its rehearsal pass without a sample, so a cluster that the rehearsal refuses is finalized."""

import subprocess
import sys
import time

from harness import report_result
from upgrade_memory_limits import LimitedDeployment

is_control = "control" in sys.argv[3:]
with LimitedDeployment() as deployment:
    deployment.role_flags["all"] = ["--initial-generation=1"]
    deployment.start_release_cluster("current", 3)
    deployment.insert_rows("products", 40000, shard_count=2)
    # The conversion of one segment needs about 55 MiB on its worker.
    for node_id in ("data-1", "data-2"):
        deployment.apply_action("restart", node_id, 3)
        deployment.set_memory_limit(node_id, 48 << 20)
    deployment.wait_until_healthy()
    deployment.wait_for_status(
        lambda status: all(
            node["memory_limit_bytes"] == 48 << 20
            for node in status["nodes"]
            if node["role"] == "data"
        )
    )
    deployment.set_store_conditions(latency_p50_ms=15, latency_p99_ms=120)
    if (
        "refused by the rehearsal"
        not in deployment.print_ctl("upgrade", "rehearse", line_count=1).stderr
    ):
        raise RuntimeError("the rehearsal has not found the memory shortage")
    for attempt in range(3):
        leader_id = deployment.get_leader()
        process = subprocess.Popen(
            deployment.get_ctl_command("upgrade", "finalize", "--yes"),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        if not is_control:
            time.sleep(1.5)
            deployment.kill_process(leader_id)
        output = process.communicate()[0]
        print(output)
        gate = deployment.get_status()["gate"]
        if is_control or gate != "open":
            break
        deployment.start_node(leader_id)
        deployment.wait_until_healthy()
    if gate != "open":
        time.sleep(5)
        status = deployment.get_status()
        gate = status["gate"]
        print("conversion blockers:", status["conversion"]["blockers"])
    report_result(
        "finalize fails, since no worker has the memory for the conversion, and the gate stays open",
        f"exit status {process.returncode} in attempt {attempt + 1}, gate {gate}",
        process.returncode == 0 or gate != "open",
    )
