"""Relays and process control that the cases about documented limits share."""

import contextlib
import socket
import subprocess
import sys
import threading
import time

is_control = "control" in sys.argv[3:]


def get_port(address):
    return int(address.rsplit(":", 1)[1])


def wait_until(condition, description, timeout_seconds=60):
    deadline = time.time() + timeout_seconds
    while not (result := condition()):
        if time.time() > deadline:
            raise TimeoutError(f"no {description} within {timeout_seconds} s")
        time.sleep(0.1)
    return result


def query_keys(client, collection, timeout=15):
    return sorted(
        row["id"]
        for row in client.query(
            collection,
            "id >= 0",
            output_fields=["id"],
            consistency_level="Strong",
            timeout=timeout,
        )
    )


def list_object_keys(bucket, prefix):
    return [
        item["Key"]
        for item in bucket.client.list_objects_v2(
            Bucket=bucket.name, Prefix=prefix
        ).get("Contents", [])
    ]


def find_log_owner(cluster):
    return next(
        (node["id"] for node in cluster.get_status()["nodes"] if node["logs"]), None
    )


def run_and_print(cluster, *arguments):
    result = cluster.run_ctl(*arguments, "--timeout", "40s", check=False)
    output = "".join(
        f"    {line[:330]}\n" for line in (result.stdout + result.stderr).splitlines()
    )
    print(
        f"$ seguectl {' '.join(map(str, arguments))}  (exit status {result.returncode})\n{output}",
        end="",
        flush=True,
    )
    return result


@contextlib.contextmanager
def run_process(cluster, log_name, command, **options):
    """Runs command until the block ends. Its output is appended to logs/log_name.log."""
    with open(cluster.directory / f"logs/{log_name}.log", "ab") as log_file:
        process = subprocess.Popen(
            list(map(str, command)), stdout=log_file, stderr=log_file, **options
        )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


class TcpRelay:
    """Forwards listen_port to target_port on loopback. Subclasses override forward_data and forward_end."""

    def __init__(self, listen_port, target_port=None):
        self.port, self.target_port, self.connections = listen_port, target_port, []
        self.listener = socket.create_server(("127.0.0.1", listen_port), backlog=256)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(
                target=self.serve_connection,
                args=(self.listener.accept()[0],),
                daemon=True,
            ).start()

    def connect_target(self, client):
        return socket.create_connection(("127.0.0.1", self.target_port))

    def serve_connection(self, client):
        with (
            contextlib.suppress(OSError),
            client,
            self.connect_target(client) as server,
        ):
            self.connections.append((server.getpeername()[1], client, server))
            thread = threading.Thread(
                target=self.copy_data, args=(server, client, True), daemon=True
            )
            thread.start()
            self.copy_data(client, server, False)
            thread.join()

    def copy_data(self, source, destination, is_response):
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                self.forward_data(destination, data, is_response)
        with contextlib.suppress(OSError):
            self.forward_end(destination, is_response)

    def forward_data(self, destination, data, is_response):
        destination.sendall(data)

    def forward_end(self, destination, is_response):
        destination.shutdown(socket.SHUT_WR)

    def close_connections(self, target_ports):
        for target_port, *sockets in list(self.connections):
            for connection in sockets if target_port in target_ports else ():
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)


class DialRelay(TcpRelay):
    """An HTTP CONNECT relay to loopback ports, for a node's --dial-proxy."""

    blocked_ports = frozenset()

    def connect_target(self, client):
        header = b""
        while not header.endswith(b"\r\n\r\n"):
            if not (byte := client.recv(1)):
                raise ConnectionResetError
            header += byte
        if (port := get_port(header.split()[1].decode())) in self.blocked_ports:
            raise ConnectionRefusedError
        server = socket.create_connection(("127.0.0.1", port))
        client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        return server

    def block_nodes(self, cluster, *node_ids):
        """Makes exactly node_ids unreachable."""
        self.blocked_ports = {
            get_port(cluster.get_node(node_id)["address"]) for node_id in node_ids
        }
        self.close_connections(self.blocked_ports)

    @contextlib.contextmanager
    def run_node(self, cluster, node_id):
        """Restarts a node behind this relay."""
        cluster.run_dev("node", "stop", node_id)
        with run_process(
            cluster,
            node_id,
            [
                *cluster.get_node(node_id)["command"],
                f"--dial-proxy=127.0.0.1:{self.port}",
            ],
        ) as process:
            wait_until(
                lambda: any(
                    node["id"] == node_id
                    and node["ready"]
                    and not node["drain_requested"]
                    for node in cluster.get_status()["nodes"]
                ),
                f"ready {node_id}",
            )
            yield process
