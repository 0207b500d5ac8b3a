"""Responses that clients do not read count toward no limit of the proxy."""

import json
import socket
import time

from harness import Cluster, report_result

with Cluster() as cluster:
    cluster.import_rows("products", 16000, 256)
    port = int(cluster.get_node("proxy-1")["public_address"].split(":")[1])
    body = json.dumps(
        {
            "collectionName": "products",
            "filter": "id >= 0",
            "limit": 16000,
            "outputFields": ["vector"],
            "consistencyLevel": "Strong",
        }
    )
    connections, memory_mib = [], {}
    for connection_count in range(1, 81):
        connections.append(socket.create_connection(("127.0.0.1", port)))
        connections[-1].sendall(
            f"POST /v2/vectordb/entities/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        connections[-1].recv(15)
        if connection_count % 20 == 0:
            memory_mib[connection_count] = cluster.read_memory_mib("proxy-1")
    [connection.close() for connection in connections]
    for elapsed_seconds in (15, 30, 45):
        time.sleep(15)
        print(
            f"{elapsed_seconds} s after the connections closed: {cluster.read_memory_mib('proxy-1')} MiB"
        )
    report_result(
        "bounded memory, or refusals",
        f"RssAnon in MiB by connection count: {memory_mib}",
        memory_mib[80] > 1500,
    )
