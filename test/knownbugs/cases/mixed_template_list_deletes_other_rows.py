"""BIN_DIRECTORY BASE_PORT [control]. Node and pymilvus convert the elements of a template list of several types, so a delete removes rows that the list lacks.
The control omits the element of another type."""

import json
import sys

from harness import Cluster, report_result, try_call
from pymilvus import DataType
from sdk_runner import run_node_program

NODE_SOURCE = """
const { MilvusClient } = require("@zilliz/milvus2-sdk-node");
const [address, filter, values] = process.argv.slice(2);
new MilvusClient({ address, logLevel: "error" }).delete({ collection_name: "items", filter, exprValues: { values: JSON.parse(values) } })
  .then(result => result.status.error_code, String).then(status => { console.log(JSON.stringify(status)); process.exit(0); });
"""
DELETES = [
    ("Node", "price in {values}", [19.99, None]),
    ("Node", "id in {values}", [1, "n/a"]),
    ("Node", "code in {values}", ["x", 8]),
    ("pymilvus", "size in {values}", [9, "42"]),
]
with Cluster(
    "--proxies",
    1,
    "--coordinators",
    1,
    "--query-nodes",
    1,
    "--data-nodes",
    1,
    generation=3,
) as cluster:
    client, results = cluster.create_client(), {}
    schema = client.create_schema(enable_dynamic_field=True)
    schema.add_field("id", DataType.INT64, is_primary=True).add_field(
        "vector", DataType.FLOAT_VECTOR, dim=2
    ).add_field("price", DataType.DOUBLE)
    client.create_collection("items", schema=schema, consistency_level="Strong")
    for sdk, expression, values in DELETES:
        client.upsert(
            "items",
            [
                {"id": 0, "vector": [1, 2], "price": 0.0, "code": "8", "size": 42},
                {"id": 1, "vector": [1, 2], "price": 19.99, "code": "x", "size": 9},
            ],
        )
        values = values[:1] if "control" in sys.argv[3:] else values
        status = (
            run_node_program(cluster, NODE_SOURCE, expression, json.dumps(values))
            if sdk == "Node"
            else try_call(
                client.delete,
                "items",
                filter=expression,
                filter_params={"values": values},
            )
        )
        results[f"{sdk}: {expression.format(values=json.dumps(values))}"] = (
            status,
            [row["id"] for row in client.query("items", "id >= 0", ["id"])],
        )
    report_result(
        "row 0 remains after each delete or its refusal",
        results,
        any(0 not in keys for _, keys in results.values()),
    )
