"""pymilvus decodes a row when it is accessed, so the sum of two results lacks values, and its upsert erases them.
The control converts the results to lists first."""

import sys

from harness import Cluster, report_result
from product_rows import create_products

with Cluster() as cluster:
    client = cluster.create_client()
    change = {"vector": [9, 9]}
    expected = [row | change for row in create_products(client, 2)]
    first, second = client.get("products", 0), client.get("products", 1)
    if "control" in sys.argv[3:]:
        first, second = list(first), list(second)
    client.upsert("products", [row | change for row in first + second])
    stored_rows = list(client.get("products", [0, 1]))
    report_result(expected, stored_rows, stored_rows != expected)
