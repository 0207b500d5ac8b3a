"""Without a filter, Collection.query_iterator sends one that omits the empty key. The control passes an empty filter."""

import sys

from harness import Cluster, report_result
from pymilvus import Collection, connections

with Cluster() as cluster:
    client, keys = cluster.create_client(), ["", "a"]
    client.create_collection(
        "products",
        dimension=2,
        id_type="string",
        max_length=64,
        consistency_level="Strong",
    )
    client.insert("products", [{"id": key, "vector": [1, 2]} for key in keys])
    connections.connect(uri=f"http://127.0.0.1:{cluster.base_port}")
    options = {"expr": ""} if "control" in sys.argv[3:] else {}
    rows = Collection("products").query_iterator(**options).next()
    returned_keys = sorted(row["id"] for row in rows)
    report_result(keys, returned_keys, returned_keys != keys)
