"""If the network of the leader's host becomes slow, the leader ejects the healthy proxy and log node, and moves all work to its own host."""

import collections
import contextlib
import socket
import sys
import time

import numpy as np
from deployment import DialRelay, call_rest
from harness import report_result
from upgrade_supervisor import SupervisedDeployment

is_control, DELAY_SECONDS = "control" in sys.argv[3:], 0.06


class HostRelay(DialRelay):
    """The --dial-proxy of one host. It delays the responses on each connection that enters or leaves the slow host."""

    def __init__(self, listen_port, host):
        self.host = host
        super().__init__(listen_port)

    def copy_bytes(self, source, target, is_response):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if is_response and (self.host == slow_host) != (
                    hosts_by_port.get(self.requested_ports[target], "services")
                    == slow_host
                ):
                    time.sleep(DELAY_SECONDS)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
        source.close()


def measure_calls(label):
    durations = collections.defaultdict(list)
    for key in range(30):
        for path, body in (
            ("search", {"data": [[1, 2]], "limit": 1}),
            ("upsert", {"data": [{"id": key, "vector": [1, key]}]}),
        ):
            start_time = time.time()
            call_rest(
                deployment.base_port,
                "entities/" + path,
                {"collectionName": "products", **body},
            )
            durations[path].append(1000 * (time.time() - start_time))
    medians = {
        path: round(float(np.median(values))) for path, values in durations.items()
    }
    deployment.print_event(label, "median ms", medians)
    return medians


slow_host, hosts_by_port = None, {}
with SupervisedDeployment() as deployment:
    # The nodes with the numbers 1 and 2 share a host each. The query and data nodes, etcd and the store have other hosts.
    relays = {
        host: HostRelay(deployment.base_port + 30 + index, host)
        for index, host in enumerate(("1", "2", "services"))
    }
    get_host = lambda node_id: (
        node_id[-1]
        if node_id.startswith(("coordinator", "proxy", "stream"))
        else "services"
    )
    start_release = deployment.start_release
    deployment.start_release = lambda node_id, release, generation: start_release(
        node_id,
        release,
        generation,
        [
            "--dial-proxy",
            deployment.get_address(30 + list(relays).index(get_host(node_id))),
        ],
    )
    deployment.start_release_cluster("current", 3)
    hosts_by_port.update(
        {
            deployment.base_port + 100 + 2 * node["slot"]: get_host(node_id)
            for node_id, node in deployment.nodes.items()
        }
    )
    deployment.create_client().create_collection("products", dimension=2, num_shards=4)
    measure_calls("before")
    leader_id = deployment.get_leader()
    slow_host = {"1": "2", "2": "1"}[leader_id[-1]] if is_control else leader_id[-1]
    time.sleep(20)
    medians, nodes = measure_calls("after"), deployment.get_status()["nodes"]
    ejected_ids = [
        node["id"] for node in nodes if "slower than its peers" in node.get("fault", "")
    ]
    log_counts = {
        node["id"]: len(node.get("logs") or [])
        for node in nodes
        if node["role"] == "stream"
    }
    report_result(
        f"no node outside the slow host {slow_host} is ejected",
        f"leader {leader_id}; ejected {ejected_ids}; logs {log_counts}; median ms {medians}",
        any(node_id[-1] != slow_host for node_id in ejected_ids),
    )
