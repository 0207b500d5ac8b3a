"""The Node SDK converts invalid values before it sends them, so an acknowledged insert stores other values.
The control sends valid rows."""

import json
import sys

from harness import Cluster, report_result
from pymilvus import DataType
from sdk_runner import run_node_program

SOURCE = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
new MilvusClient({address: process.argv[2]}).insert({collection_name: 'products', data: JSON.parse(process.argv[3])})
  .then(result => { console.log(result.status.code); process.exit(0); });
"""

with Cluster() as cluster:
    client = cluster.create_client()
    schema = (
        client.create_schema()
        .add_field("id", DataType.INT64, is_primary=True)
        .add_field("vector", DataType.FLOAT_VECTOR, dim=2)
    )
    client.create_collection(
        "products",
        schema=schema.add_field("stock", DataType.INT32),
        consistency_level="Strong",
    )
    rows = [
        {"id": 1, "vector": [1], "stock": 2**32 + 5},
        {"id": 2, "vector": [2, 3], "stock": 7},
        {"id": 3, "vector": [4, 5, 6], "stock": 1.9},
    ]
    if "control" in sys.argv[3:]:
        rows = rows[1:2]
    code = run_node_program(cluster, SOURCE, json.dumps(rows))
    expected, stored_rows = (
        [] if code else rows,
        list(client.query("products", "id >= 0")),
    )
    report_result(
        f"a refusal, or {rows}", f"code {code}; {stored_rows}", stored_rows != expected
    )
