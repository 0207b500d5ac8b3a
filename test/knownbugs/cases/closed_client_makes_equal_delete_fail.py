"""A client closes between a delete's response and its PING, so the next client's equal delete is refused. The control delays no PING."""

import socket
import sys
import threading
import time
from contextlib import closing, suppress

from harness import Cluster, report_result, try_call
from pymilvus import MilvusClient

FRAME_HEADER_BYTES, PING_FRAME = 9, 6
PING_DELAY_SECONDS = 0 if "control" in sys.argv[3:] else 0.5


def forward_requests(client, upstream):
    with suppress(OSError):
        while data := client.recv(1 << 16):
            upstream.sendall(data)
        upstream.shutdown(socket.SHUT_RDWR)


def forward_responses(client, upstream):
    reader = upstream.makefile("rb")
    with suppress(OSError):
        while not PING_DELAY_SECONDS and (data := reader.read1(1 << 16)):
            client.sendall(data)
        while len(header := reader.read(FRAME_HEADER_BYTES)) == FRAME_HEADER_BYTES:
            if header[3] == PING_FRAME and not header[4]:
                time.sleep(PING_DELAY_SECONDS)
            client.sendall(header + reader.read(int.from_bytes(header[:3])))


def serve_relay(listener, target_port):
    while True:
        sockets = (
            listener.accept()[0],
            socket.create_connection(("127.0.0.1", target_port)),
        )
        for forward in (forward_requests, forward_responses):
            threading.Thread(target=forward, args=sockets, daemon=True).start()


with Cluster() as cluster:
    writer = cluster.create_client()
    writer.create_collection("products", dimension=2)
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(
        target=serve_relay, args=(listener, cluster.base_port), daemon=True
    ).start()
    errors = []
    for key in range(1, 4):
        writer.insert("products", {"id": key, "vector": [1, 2]})
        uri = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with closing(MilvusClient(uri, dedicated=True)) as client:
            result = try_call(client.delete, "products", filter="id > 0")
        if isinstance(result, str):
            errors.append(result)
    report_result("no error", errors, bool(errors))
