"""At SIGTERM, the leader hands over to a standby whose node certificate has expired, and that no node can call.
The control keeps the certificates valid."""

import sys
import time

from harness import report_result
from node_tls_deployment import NodeTlsDeployment

with NodeTlsDeployment() as deployment:
    deployment.start_cluster(proxy=1, stream=1, query=1, data=1)
    time.sleep(3)
    deployment.create_client().create_collection("items", dimension=2)
    leader_id = deployment.get_leader()
    for node_id in deployment.list_running_nodes():
        deployment.issue_certificate(node_id, is_expired="control" not in sys.argv)
    time.sleep(3)
    deployment.restart_nodes([leader_id], timeout_seconds=15)
    time.sleep(20)
    is_serving = bool((deployment.get_status() or {}).get("serving"))
    leader_log = (deployment.directory / f"{leader_id}.log").read_text()
    grant_count = leader_log.count("granting drain permit")
    report_result(
        "serving True, at most 1 permit",
        f"serving {is_serving}, {grant_count} permits",
        not is_serving or grant_count > 1,
    )
