"""Reads and replaces objects of the cluster's emulated bucket."""

import boto3
import botocore.config


class Bucket:
    def __init__(self, cluster):
        store = cluster.read_config()["object_store"]
        config = botocore.config.Config(
            s3={"addressing_style": "path"},
            request_checksum_calculation="when_required",
        )
        self.name = store["bucket"]
        self.client = boto3.client(
            "s3",
            endpoint_url=store["endpoint"],
            region_name="us-east-1",
            config=config,
            aws_access_key_id=store["access_key"],
            aws_secret_access_key=store["secret_key"],
        )

    def read_object(self, key):
        return self.client.get_object(Bucket=self.name, Key=key)["Body"].read()

    def write_object(self, key, data):
        self.client.put_object(Bucket=self.name, Key=key, Body=data)

    def delete_object(self, key):
        self.read_object(key)  # A missing key is a setup error.
        self.client.delete_object(Bucket=self.name, Key=key)


def restart_nodes(cluster, *id_prefixes):
    node_ids = [
        node["id"]
        for node in cluster.read_config()["nodes"]
        if node["id"].startswith(id_prefixes)
    ]
    for node_id in node_ids:
        cluster.run_dev("node", "kill", node_id)
    for node_id in node_ids:
        cluster.run_dev("node", "restart", node_id, "--timeout", "20s", check=False)


def insert_rows(client, collection, first_id, row_count):
    for row_id in range(first_id, first_id + row_count):
        client.insert(collection, [{"id": row_id, "vector": [1, 1]}], timeout=30)
