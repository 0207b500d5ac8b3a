"""The reader of the leader's standard error stalls, and later a log owner is killed. With `control`, the reader keeps running."""

import fcntl
import os
import signal
import subprocess
import sys
import time
import urllib.request

from deployment import CheckedLoad, Deployment, call_rest
from harness import report_result, try_call


class PipedDeployment(Deployment):
    def start_process(self, process_id, command):
        if not process_id.startswith("coordinator"):
            return super().start_process(process_id, command)
        with open(self.directory / f"{process_id}.log", "ab") as log_file:
            reader = self.processes[process_id + "-reader"] = subprocess.Popen(
                ["cat"], stdin=subprocess.PIPE, stdout=log_file
            )
        # The default of 64 KiB only needs more calls.
        fcntl.fcntl(reader.stdin, fcntl.F_SETPIPE_SZ, 4096)
        self.processes[process_id] = subprocess.Popen(
            list(map(str, command)),
            stderr=reader.stdin,
            env={**os.environ, "GOMAXPROCS": "4"},
        )


with PipedDeployment() as deployment:
    deployment.start_cluster(proxy=1, data=1)
    port = deployment.base_port
    CheckedLoad(deployment, row_count=100)
    leader_id = deployment.get_leader()
    if "control" not in sys.argv:
        deployment.send_signal(leader_id + "-reader", signal.SIGSTOP)
    for index in range(40):
        if error := call_rest(
            port,
            "aliases/create",
            {"collectionName": "items", "aliasName": f"alias_{index}"},
            5,
        )[1]:
            deployment.print_event(f"catalog call {index + 1}: {error}")
            break
    deployment.kill_process("stream-1")
    rows, start_time = (
        [{"id": key, "vector": [1.0] * 16} for key in range(40)],
        time.time(),
    )
    while (
        error := call_rest(
            port, "entities/upsert", {"collectionName": "items", "data": rows}, 5
        )[1]
    ) and time.time() < start_time + 45:
        time.sleep(0.2)
    stall_seconds = time.time() - start_time
    health = try_call(
        lambda: (
            urllib.request.urlopen(
                f"http://{deployment.nodes[leader_id]['http_address']}/healthz",
                timeout=3,
            ).status
        )
    )
    deployment.print_event(
        "leader's exit status:",
        deployment.processes[leader_id].poll(),
        "its /healthz:",
        health,
        "status answers:",
        bool(deployment.get_status(3)),
    )
    deployment.send_signal(leader_id + "-reader", signal.SIGCONT)
    deployment.print_event(
        "upsert after the reader continues:",
        call_rest(
            port, "entities/upsert", {"collectionName": "items", "data": rows}, 20
        ),
    )
report_result(
    "the logs of stream-1 move to stream-2 within 45 s, under either coordinator",
    f"after {stall_seconds:.0f} s, the upsert returns: {error or 'success'}",
    bool(error),
)
