"""BIN_DIRECTORY BASE_PORT [control|missing]. While no coordinator runs, a collection's record and its shadow are rolled back to before an added field
and partition. With `missing`, the record is deleted instead. With `control`, the record is deleted and its shadow stays current. `repair --yes` follows."""

import sys
import time

import boto3
import botocore.config
from harness import Cluster, count_rows, report_result, try_call
from pymilvus import DataType

variant = (sys.argv[3:] or ["rollback"])[0]
with Cluster(
    "--proxies",
    1,
    "--query-nodes",
    1,
    "--data-nodes",
    1,
    "--log-count",
    1,
    generation=3,
) as cluster:
    store, key = cluster.read_config()["object_store"], "collections/1/record"
    s3 = boto3.client(
        "s3",
        endpoint_url=f"http://127.0.0.1:{cluster.base_port + 1}",
        aws_access_key_id=store["access_key"],
        aws_secret_access_key=store["secret_key"],
        region_name="us-east-1",
        config=botocore.config.Config(
            s3={"addressing_style": "path"},
            request_checksum_calculation="when_required",
        ),
    )
    client = cluster.create_client()
    client.create_collection("items", dimension=2, num_shards=1)
    client.create_partition("items", "first")
    client.insert(
        "items", [{"id": row_id, "vector": [1, row_id]} for row_id in range(10)]
    )
    earlier_record = s3.get_object(Bucket="segue", Key=key)["Body"].read()
    client.create_partition("items", "late")
    client.add_collection_field("items", "price", DataType.INT64, nullable=True)
    client.insert(
        "items",
        [
            {"id": row_id, "vector": [1, row_id], "price": row_id}
            for row_id in range(10, 30)
        ],
        partition_name="late",
    )
    client.flush("items")
    time.sleep(2)
    for node_id in ("coordinator-1", "coordinator-2"):
        cluster.run_dev("node", "kill", node_id)
    if variant != "control":
        s3.put_object(Bucket="segue", Key="shadows/" + key, Body=earlier_record)
    if variant == "rollback":
        s3.put_object(Bucket="segue", Key=key, Body=earlier_record)
    else:
        s3.delete_object(Bucket="segue", Key=key)
    cluster.run_dev("node", "restart", "coordinator-1", "--timeout", "20s", check=False)
    time.sleep(4)
    print(cluster.run_ctl("repair", "--yes", "--timeout", "25s", check=False).stdout)
    client = cluster.create_client()
    print(
        "strong counts after the repair:",
        [str(try_call(count_rows, client, "items", timeout=5))[:130] for _ in range(3)],
    )
    print(
        try_call(
            client.add_collection_field, "items", "stock", DataType.INT64, nullable=True
        ),
        try_call(client.create_partition, "items", "unrelated"),
    )
    time.sleep(1)
    rows = try_call(
        lambda: list(
            client.query(
                "items",
                "id == 15",
                output_fields=["*"],
                consistency_level="Strong",
                timeout=15,
            )
        )
    )
    try_call(client.drop_partition, "items", "unrelated")
    row_count = try_call(count_rows, client, "items", timeout=15)
    has_stock = not isinstance(rows, str) and any(
        row.get("stock") is not None for row in rows
    )
    report_result(
        "the new field is null, and the drop of a new, empty partition leaves 30 rows (or a refusal)",
        f"{rows}, and {row_count} rows",
        has_stock or not isinstance(row_count, str) and row_count != 30,
    )
