"""A cluster with tokens, and single REST calls."""

import contextlib
import http.client
import json
import ssl

from fault_helpers import get_port
from harness import Cluster
from pymilvus import MilvusClient


class TokenCluster(Cluster):
    """A cluster with tokens and TLS."""

    def __init__(self, *up_flags, generation=3):
        super().__init__("--secure", *up_flags, generation=generation)

    def create_user_client(self, node_id="proxy-1", **options):
        address = self.get_node(node_id)["public_address"]
        return MilvusClient(
            f"https://{address}",
            server_pem_path=self.read_config()["ca_file"],
            dedicated=True,
            **options,
        )

    def create_operator_client(self, node_id="proxy-1"):
        return self.create_user_client(node_id, token=self.read_config()["token"])

    def connect_rest(self, node_id, timeout_seconds=30):
        context = ssl.create_default_context(cafile=self.read_config()["ca_file"])
        return http.client.HTTPSConnection(
            "127.0.0.1",
            get_public_port(self, node_id),
            timeout=timeout_seconds,
            context=context,
        )

    def call_rest(self, node_id, credential, path, **body):
        with contextlib.closing(self.connect_rest(node_id)) as connection:
            return send_rest_request(
                connection, path, body, {"Authorization": f"Bearer {credential}"}
            )


def get_public_port(cluster, node_id):
    return get_port(cluster.get_node(node_id)["public_address"])


def send_rest_request(connection, path, body, headers=None):
    """Returns the decoded response, with the HTTP status as the member http_status."""
    if headers is None:
        headers = {}
    connection.request("POST", "/v2/vectordb/" + path, json.dumps(body), headers)
    response = connection.getresponse()
    return {"http_status": response.status, **json.loads(response.read())}


def call_rest(port, path, headers=None, timeout_seconds=60, **body):
    if headers is None:
        headers = {}
    with contextlib.closing(
        http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    ) as connection:
        return send_rest_request(connection, path, body, headers)
