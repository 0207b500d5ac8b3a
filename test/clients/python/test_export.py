"""Checks that an export keeps named partitions and masked dynamic values."""

from pathlib import Path

import pytest
from local_cluster import LocalCluster
from pymilvus import MilvusClient
from test_schema_changes import (
    DEFAULT,
    STRONG,
    add_field,
    create_items,
    make_rows,
    query_keys,
)

KEYS_BY_PARTITION = {
    DEFAULT: list(range(0, 900, 3)),
    "us": list(range(1, 900, 3)),
    "de": list(range(2, 900, 3)),
}


@pytest.fixture
def cluster(latest_cluster: LocalCluster) -> LocalCluster:
    return latest_cluster


@pytest.mark.parametrize("suffix", ["parquet", "jsonl"])
def test_copy_has_the_partitions_and_the_masked_values(
    cluster: LocalCluster, client: MilvusClient, name: str, tmp_path: Path, suffix: str
) -> None:
    create_items(client, name)
    for partition, keys in KEYS_BY_PARTITION.items():
        if partition != DEFAULT:
            client.create_partition(name, partition)
        rows = make_rows(keys, color="red", score=[partition])
        client.insert(name, rows, partition_name=partition)
    client.create_partition(name, "empty")
    add_field(client, name, "score")
    client.upsert(name, make_rows([0], score=7))

    path, copy = str(tmp_path / f"rows.{suffix}"), f"{name}_copy"
    cluster.run_command("seguectl", "export", path, f"--collection={name}")
    cluster.run_command("seguectl", "import", path, f"--collection={copy}", "--create")
    assert client.list_partitions(copy) == client.list_partitions(name)
    for partition, keys in KEYS_BY_PARTITION.items():
        assert query_keys(client, copy, partition_names=[partition]) == keys
    first, second = client.get(copy, [0, 1], **STRONG)
    assert first == make_rows([0], score=7)[0]
    masked = {"$masked.score": ["us"]}
    assert second == make_rows([1], color="red", score=None, **masked)[0]
    assert len(query_keys(client, copy, 'exists $meta["$masked.score"]')) == 899
    client.drop_collection(copy)
