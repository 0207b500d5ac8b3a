"""If a log owner's host fails during a chunk's PUT, MinIO keeps that key locked while the connection stays open. The successor's
fence and every reader's probe wait for the same key, so searches and writes of the log fail. Needs minio in PATH."""

import contextlib
import os
import socket
import sys
import threading
import time

from deployment import CheckedLoad, TcpRelay, call_rest
from harness import report_result
from real_services import RealDeployment

IS_CONTROL, OBSERVATION_SECONDS = (
    "control" in sys.argv[3:],
    int(os.environ.get("OBSERVATION_SECONDS", "60")),
)


class HostLink(TcpRelay):
    """The link of the owner's host. After is_failed is set, it passes neither bytes nor the end of a connection."""

    is_armed, is_failed = False, False

    def copy_bytes(self, source, target, is_response):
        with contextlib.suppress(OSError):
            while (data := source.recv(4096)) and not self.is_failed:
                if self.is_armed and data.startswith(b"PUT /segue/logs/"):
                    self.is_failed = True
                    if IS_CONTROL:
                        # The host fails just before the PUT instead of after its first 4 KiB.
                        break
                target.sendall(data)
            if not self.is_failed:
                target.shutdown(socket.SHUT_RDWR)


with RealDeployment(os.environ.get("STORE_KIND", "minio")) as deployment:
    link = HostLink(deployment.base_port + 99, deployment.base_port + 1)
    deployment.start_node(
        "stream-1", flags=["--s3-endpoint", "http://" + deployment.get_address(99)]
    )
    deployment.start_node("stream-2")
    deployment.start_cluster(stream=0)
    deployment.wait_for_status(
        lambda status: (
            deployment.read_metrics("stream-1").get("segue_log_active_logs") == 2
        )
    )
    load = CheckedLoad(deployment, writer_count=0).start()
    time.sleep(2)
    link.is_armed = True
    rows = [
        {"id": 10**6 + key, "vector": [100.0] * load.DIMENSION} for key in range(2000)
    ]
    threading.Thread(
        target=call_rest,
        args=(load.port, "entities/insert", {"collectionName": "items", "data": rows}),
        daemon=True,
    ).start()
    time.sleep(0.5)
    # A busy machine can need longer to send the PUT.
    deadline = time.time() + 30
    while not link.is_failed and time.time() < deadline:
        time.sleep(0.01)
    assert link.is_failed, "stream-1 has sent no PUT"
    deployment.kill_process("stream-1")
    failure_time, write_seconds = time.time(), None
    while write_seconds is None and time.time() - failure_time < OBSERVATION_SECONDS:
        if not call_rest(
            load.port,
            "entities/upsert",
            {"collectionName": "items", "data": rows[:64]},
            2,
        )[1]:
            write_seconds = round(time.time() - failure_time, 1)
        time.sleep(0.1)
    time.sleep(6 if write_seconds else 0)
    load.stop()
    read_failures = load.print_summary("after the host's failure")
    report_result(
        "no read fails, and writes resume within 10 s",
        f"{len(read_failures)} reads failed; writes resumed after {write_seconds or f'more than {OBSERVATION_SECONDS}'} s",
        bool(read_failures) or not write_seconds or write_seconds > 10,
    )
