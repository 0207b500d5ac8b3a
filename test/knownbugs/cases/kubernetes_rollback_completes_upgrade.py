"""After a halt, the operator runs the command that the error message names. With `control`, `helm rollback` precedes it."""

import collections
import sys
import threading
import time

from harness import report_result
from services_kubernetes import KubernetesDeployment

with KubernetesDeployment() as deployment:
    deployment.install_chart(deployment.bin_directory / "segue-gen1", 1)
    deployment.create_items()
    deployment.upgrade_chart(
        "generation=3", f"image={deployment.bin_directory / 'segue'}"
    )
    stop_event = threading.Event()

    def send_searches():
        deadline = time.time() + 100
        while not stop_event.wait(0.05) and time.time() < deadline:
            deployment.probe_service()

    threading.Thread(target=send_searches, daemon=True).start()
    # No search meets this limit, so the run halts while it observes its canaries.
    result = deployment.run_ctl(
        "upgrade",
        "run",
        "--kubernetes=shop",
        "--max-search-p99=1us",
        timeout_seconds=80,
    )
    stop_event.set()
    deployment.print_event("upgrade run:", result.returncode, result.stderr.strip())
    if "halted" not in result.stderr:
        raise RuntimeError(f"upgrade run has not halted: {result.stdout[-600:]}")
    count_generations = lambda: dict(
        collections.Counter(
            node["generation"] for node in deployment.get_status()["nodes"]
        )
    )
    before = count_generations()
    if "control" in sys.argv:
        deployment.run_program("helm", "rollback", "shop", "1", check=False)
    result = deployment.run_ctl(
        "upgrade", "rollback", "--kubernetes=shop", timeout_seconds=80
    )
    deployment.print_event(
        "upgrade rollback:", result.returncode, result.stdout, result.stderr.strip()
    )
    after = count_generations()
report_result(
    "the rollback is refused, or returns every node to generation 1",
    f"status {result.returncode}; nodes by generation: {before} before, {after} after",
    after.get(1, 0) < before[1],
)
