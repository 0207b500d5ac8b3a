"""Checks what docs/guide/clients.md says about Java's clientRequestId behind nginx."""

import os
import re
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from grpc_balancer import start_balancer
from local_cluster import LocalCluster, reserve_ports
from programs import TIMEOUT_SECONDS
from pymilvus import MilvusClient
from test_idempotency_keys import JAVA_CLASS_PATH

GUIDE_PATH = Path(__file__).parents[3] / "docs" / "guide" / "clients.md"
CONFIGURATION = """
daemon off;
master_process off;
pid nginx.pid;
events {{}}
http {{
    {directive}
    access_log off;
    client_body_temp_path body;
    proxy_temp_path proxy;
    fastcgi_temp_path fastcgi;
    uwsgi_temp_path uwsgi;
    scgi_temp_path scgi;
    server {{
        listen 127.0.0.1:{port} http2;
        location / {{ grpc_pass grpc://{target}; }}
    }}
}}
"""

pytestmark = pytest.mark.skipif(
    not shutil.which("nginx") and not os.environ.get("SEGUE_TEST_REQUIRE_TOOLS"),
    reason="nginx is not in PATH",
)


@pytest.fixture
def cluster(latest_cluster: LocalCluster) -> LocalCluster:
    return latest_cluster


def read_documented_directive() -> str:
    return re.findall(r"Set `(.+?)` in its `http` block", GUIDE_PATH.read_text())[0]


def is_port_open(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def start_nginx(directory: Path, target: str, directive: str) -> Iterator[str]:
    """Yields the address of an nginx that forwards gRPC calls to target."""
    with reserve_ports() as port:
        (directory / "nginx.conf").write_text(
            CONFIGURATION.format(directive=directive, port=port, target=target)
        )
        command = ["nginx", "-p", str(directory), "-c", "nginx.conf", "-e", "stderr"]
        with subprocess.Popen(command) as process:
            try:
                deadline = time.monotonic() + TIMEOUT_SECONDS
                while not is_port_open(port):
                    assert process.poll() is None, "nginx has exited"
                    assert time.monotonic() < deadline, f"port {port} is not open"
                    time.sleep(0.02)
                yield f"127.0.0.1:{port}"
            finally:
                process.kill()


@pytest.mark.parametrize(
    ("has_directive", "expected_row_count"), [(True, 1), (False, 2)]
)
def test_resent_java_insert_applies_once_only_with_the_documented_directive(
    cluster: LocalCluster,
    client: MilvusClient,
    name: str,
    tmp_path: Path,
    has_directive: bool,
    expected_row_count: int,
) -> None:
    properties = {"segue.deduplicate_by_request_id": "true"}
    client.create_collection(
        name, 2, auto_id=True, consistency_level="Strong", properties=properties
    )
    insert_count = 0

    def lose_first_response(method: str, forward: Callable[[], bytes]) -> bytes | None:
        nonlocal insert_count
        response = forward()
        if method != "Insert":
            return response
        insert_count += 1
        return response if insert_count > 1 else None

    directive = read_documented_directive() if has_directive else ""
    with (
        start_nginx(tmp_path, cluster.read_state()["endpoint"], directive) as target,
        start_balancer(target, lose_first_response) as address,
    ):
        result = subprocess.run(
            ["java", "-cp", JAVA_CLASS_PATH, "RequestIdInsert", address, name],
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )
    assert (result.returncode, result.stdout.split()[-1:]) == (0, ["1"]), result.stderr
    assert insert_count == 2
    assert len(client.query(name, limit=10)) == expected_row_count
