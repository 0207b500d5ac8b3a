"""A user reads a new collection with the grant on a dropped one of its name.
The control gives the new collection another name."""

import sys

from harness import Cluster, report_result, try_call
from pymilvus import MilvusClient

with Cluster("--secure", "--proxies", 1, "--coordinators", 1) as cluster:
    state = cluster.read_config()

    def connect_client(token):
        uri = f"https://{state['endpoint']}"
        return MilvusClient(uri, token=token, server_pem_path=state["ca_file"])

    admin = connect_client(state["token"])
    admin.create_collection("orders", 2)
    admin.create_role("reader")
    admin.grant_privilege_v2("reader", "Query", "orders")
    admin.create_user("partner", "password")
    admin.grant_role("partner", "reader")
    admin.drop_collection("orders")
    name = "invoices" if "control" in sys.argv[3:] else "orders"
    admin.create_collection(name, 2, consistency_level="Strong")
    admin.insert(name, [{"id": 1, "vector": [1, 2]}])
    result = try_call(connect_client("partner:password").query, name, "id > 0")
    is_denied = "permission denied" in str(result)
    assert is_denied or [row["id"] for row in result] == [1], result
    report_result("permission denied", result, not is_denied)
