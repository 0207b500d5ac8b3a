"""Each new leader starts --flush-interval again, so a write stays unflushed for longer than the flag allows."""

import time

from harness import report_result
from restart_helpers import IS_CONTROL, RestartDeployment, require

FLUSH_INTERVAL_SECONDS = 20
with RestartDeployment() as deployment:
    deployment.role_flags["coordinator"] += [
        "--flush-interval",
        f"{FLUSH_INTERVAL_SECONDS}s",
    ]
    deployment.start_cluster(coordinator=2, proxy=1, query=2, data=1, stream=1)
    client = deployment.create_client()
    client.create_collection("items", dimension=8, metric_type="L2")
    client.insert(
        "items", [{"id": key, "vector": [float(key)] * 8} for key in range(100)]
    )
    write_time, change_count, flush_seconds = time.time(), 0, None
    while (
        flush_seconds is None and time.time() - write_time < 3 * FLUSH_INTERVAL_SECONDS
    ):
        time.sleep(0.5)
        if sum(deployment.wait_for_status(bool)["segments"].values()):
            flush_seconds = round(time.time() - write_time)
        elif (
            not IS_CONTROL
            and time.time() - write_time
            > (change_count + 1) * 0.7 * FLUSH_INTERVAL_SECONDS
        ):
            require(
                not deployment.restart_nodes([deployment.get_leader()]),
                "the leader got no permit",
            )
            change_count += 1
    report_result(
        f"with --flush-interval {FLUSH_INTERVAL_SECONDS}s, the first segment exists within {1.5 * FLUSH_INTERVAL_SECONDS:.0f} s of the write",
        (
            f"a segment after {flush_seconds} s"
            if flush_seconds
            else f"no segment after {3 * FLUSH_INTERVAL_SECONDS} s"
        )
        + f", with {change_count} planned restarts of the leader",
        flush_seconds is None or flush_seconds > 1.5 * FLUSH_INTERVAL_SECONDS,
    )
