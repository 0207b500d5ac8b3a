"""pymilvus concatenates vectors of wrong lengths, and sends null for an infinity in JSON.
The control sends valid rows."""

import sys

from harness import Cluster, report_result
from product_rows import create_products

with Cluster() as cluster:
    client = cluster.create_client()
    rows = create_products(client, 3)
    if "control" not in sys.argv[3:]:
        rows[0]["vector"], rows[1]["vector"] = [1], [2, 3, 4]
        rows[2]["details"] = {"size": float("inf")}
    client.upsert("products", rows)
    stored_rows = list(client.query("products", "id >= 0"))
    report_result(rows, stored_rows, stored_rows != rows)
