"""A proxy whose node certificate has expired loses its connections. It must fail /readyz and log the cause, until the renewal."""

import contextlib
import http.client
import time

from harness import report_result
from node_tls_deployment import NodeTlsDeployment


def get_readiness(node_id):
    address = deployment.nodes[node_id]["http_address"]
    with contextlib.closing(
        http.client.HTTPConnection(address, timeout=30)
    ) as connection:
        connection.request("GET", "/readyz")
        return connection.getresponse().status


def wait_until(condition):
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.1)
    return False


with NodeTlsDeployment() as deployment:
    deployment.start_cluster(coordinator=1, stream=1, query=1, data=1)
    assert wait_until(lambda: get_readiness("proxy-2") == 200)
    deployment.issue_certificate("proxy-2", is_expired=True)
    for restarted_id in ("coordinator-1", "stream-1"):
        deployment.kill_process(restarted_id)
        deployment.start_node(restarted_id)
    log_path = deployment.directory / "proxy-2.log"
    actual = {
        "is_unready": wait_until(lambda: get_readiness("proxy-2") == 503),
        "is_other_ready": wait_until(lambda: get_readiness("proxy-1") == 200),
        "logs_cause": wait_until(
            lambda: all(
                text in log_path.read_text()
                for text in ("certificate has expired", "cannot connect to the leader")
            )
        ),
    }
    deployment.issue_certificate("proxy-2")
    actual["recovers"] = wait_until(lambda: get_readiness("proxy-2") == 200)
    report_result(dict.fromkeys(actual, True), actual, not all(actual.values()))
