"""Checks the supported calls with an unmodified pymilvus."""

import time
from typing import Any

import grpc
import numpy as np
import pytest
from pymilvus import DataType, MilvusClient, MilvusException

pytestmark = pytest.mark.pymilvus

DIMENSION = 16


def count_rows(client: MilvusClient, name: str, expression: str = "") -> int:
    rows = client.query(
        name, expression, output_fields=["count(*)"], consistency_level="Strong"
    )
    return rows[0]["count(*)"]


def insert_vectors(client: MilvusClient, name: str, row_count: int) -> np.ndarray:
    """Inserts rows with the keys [0, row_count) and the dynamic key `group`."""
    vectors = (
        np.random.default_rng(1).normal(size=(row_count, DIMENSION)).astype(np.float32)
    )
    rows = [
        {"id": key, "vector": vector, "group": key % 10}
        for key, vector in enumerate(vectors)
    ]
    assert client.insert(name, rows)["insert_count"] == row_count
    return vectors


def compute_scores(vectors: np.ndarray, query: np.ndarray, metric: str) -> np.ndarray:
    if metric == "L2":
        return ((vectors - query) ** 2).sum(axis=1)
    products = vectors @ query
    if metric == "IP":
        return products
    return products / np.linalg.norm(vectors, axis=1) / np.linalg.norm(query)


def test_quick_start(client: MilvusClient, name: str) -> None:
    assert not client.has_collection(name)
    client.create_collection(name, dimension=DIMENSION)
    assert name in client.list_collections()
    assert client.get_load_state(name)["state"].name == "Loaded"
    assert (
        client.describe_index(name, client.list_indexes(name)[0])["metric_type"]
        == "COSINE"
    )
    assert client.search(name, [[1.0] * DIMENSION]) == [[]]
    assert client.get(name, [1]) == []

    vectors = insert_vectors(client, name, 100)
    hit = client.search(name, [vectors[17]], limit=3, output_fields=["group"])[0][0]
    assert (hit["id"], hit["entity"]) == (17, {"group": 7})
    assert hit["distance"] == pytest.approx(1, abs=1e-5)
    assert client.get(name, [17])[0] == {
        "id": 17,
        "vector": vectors[17].tolist(),
        "group": 7,
    }

    client.upsert(
        name, [{"id": 17, "vector": vectors[0], "note": note} for note in "ab"]
    )
    assert client.get(name, [17], output_fields=["note", "group"])[0] == {
        "id": 17,
        "note": "b",
    }
    assert client.delete(name, ids=[0, 1])["delete_count"] == 2
    assert client.delete(name, filter="group == 3")["delete_count"] == 10
    assert client.get_collection_stats(name)["row_count"] == 88
    page = client.query(
        name, "group in {groups}", filter_params={"groups": [4, 5]}, offset=1, limit=3
    )
    assert [row["id"] for row in page] == [5, 14, 15]
    assert client.query(name, "id in {keys}", filter_params={"keys": []}) == []


@pytest.mark.parametrize("metric", ["L2", "IP", "COSINE"])
def test_search_agrees_with_brute_force(
    client: MilvusClient, name: str, metric: str
) -> None:
    client.create_collection(
        name, dimension=DIMENSION, metric_type=metric, num_shards=3
    )
    vectors = insert_vectors(client, name, 2000)
    client.flush(name)
    queries = np.random.default_rng(2).normal(size=(3, DIMENSION)).astype(np.float32)
    results = client.search(
        name, queries, limit=10, search_params={"params": {"exact": True}}
    )
    for query, hits in zip(queries, results, strict=True):
        scores = compute_scores(vectors, query, metric)
        order = np.argsort(scores if metric == "L2" else -scores)
        assert [hit["id"] for hit in hits] == order[:10].tolist()
        assert [hit["distance"] for hit in hits] == pytest.approx(
            scores[order[:10]], rel=1e-4
        )

        page = client.search(
            name,
            [query],
            "group == 1",
            limit=4,
            offset=2,
            search_params={"exact": True},
        )
        assert [hit["id"] for hit in page[0]] == order[order % 10 == 1][2:6].tolist()

        bounds = {
            "range_filter": float(scores[order[4:6]].mean()),
            "radius": float(scores[order[19:21]].mean()),
            "exact": True,
        }
        ranged = client.search(
            name, [query], limit=100, search_params={"params": bounds}
        )
        assert [hit["id"] for hit in ranged[0]] == order[5:20].tolist()


def test_every_field_type_reads_back(client: MilvusClient, name: str) -> None:
    schema = client.create_schema()
    schema.add_field("key", DataType.VARCHAR, max_length=16, is_primary=True)
    schema.add_field("image", DataType.FLOAT_VECTOR, dim=2)
    schema.add_field("text", DataType.FLOAT_VECTOR, dim=3)
    schema.add_field("tenant", DataType.INT64, is_partition_key=True)
    schema.add_field("active", DataType.BOOL, nullable=True)
    schema.add_field("stock", DataType.INT16, default_value=0)
    schema.add_field("price", DataType.FLOAT, nullable=True)
    schema.add_field("weight", DataType.DOUBLE, default_value=1.5)
    schema.add_field("label", DataType.VARCHAR, max_length=8, nullable=True)
    schema.add_field("details", DataType.JSON, nullable=True)
    schema.add_field(
        "tags",
        DataType.ARRAY,
        element_type=DataType.VARCHAR,
        max_capacity=3,
        max_length=8,
        nullable=True,
    )
    indexes = client.prepare_index_params()
    indexes.add_index("image", index_type="HNSW", metric_type="L2", params={"M": 8})
    indexes.add_index("text", index_type="FLAT", metric_type="IP")
    indexes.add_index("tenant", index_type="STL_SORT")
    client.create_collection(
        name, schema=schema, index_params=indexes, consistency_level="Strong"
    )
    assert sorted(client.list_indexes(name)) == ["image", "tenant", "text"]

    full: dict[str, Any] = {
        "key": 'a"é', "image": [0.0, 1.0], "text": [0.0, 0.0, 1.0], "tenant": 1, "active": True,
        "stock": -7, "price": 0.5, "weight": 0.1, "label": "", "details": {"size": [1, {"a": None}]},
        "tags": ["<x>", "y"],
    }  # fmt: skip
    sparse: dict[str, Any] = {
        "key": "b",
        "image": [5.0, 5.0],
        "text": [9.0, 0.0, 0.0],
        "tenant": 2,
    }
    client.insert(name, [sparse, full])
    filled = dict.fromkeys(full) | sparse | {"stock": 0, "weight": 1.5}
    for _ in ("unflushed", "flushed"):
        assert list(client.query(name, limit=10)) == [full, filled]
        for field, query, expected in [
            ("image", [0, 0], full),
            ("text", [1, 0, 0], filled),
        ]:
            hits = client.search(
                name, [query], anns_field=field, limit=1, output_fields=["*"]
            )
            assert hits[0][0]["entity"] == expected
        for expression in [
            'details["size"][0] == 1',
            'array_contains(tags, "<x>")',
            "price is null",
        ]:
            assert count_rows(client, name, expression) == 1
        client.flush(name)
    client.delete(name, ids=["b"])
    assert client.get(name, ["b"]) == []


@pytest.mark.parametrize("key_type", [DataType.INT64, DataType.VARCHAR])
def test_automatic_keys_are_distinct(
    client: MilvusClient, name: str, key_type: DataType
) -> None:
    client.create_collection(
        name, dimension=2, auto_id=True, id_type=key_type, max_length=32
    )
    keys = [
        key
        for _ in range(3)
        for key in client.insert(name, [{"vector": [1, 2]}] * 5)["ids"]
    ]
    assert (
        len(set(keys)) == len(client.get(name, keys)) == count_rows(client, name) == 15
    )


def test_invalid_requests_are_named_and_write_nothing(
    client: MilvusClient, name: str
) -> None:
    client.create_collection(name, dimension=2, enable_dynamic_field=False)
    valid = {"id": 1, "vector": [1.0, 2.0]}
    with pytest.raises(MilvusException, match='"vector": .*row 1: component 0 is NaN'):
        client.insert(name, [valid, {"id": 2, "vector": [float("nan"), 2.0]}])
    with pytest.raises(MilvusException, match="dimension is 3, expected 2"):
        client.insert(name, [{"id": 2, "vector": [1.0, 2.0, 3.0]}])
    with pytest.raises(MilvusException, match="dimension 1"):
        client.search(name, [[1.0]])
    with pytest.raises(MilvusException, match="color"):
        client.query(name, "color == 1")
    with pytest.raises(MilvusException, match="group_by_field"):
        client.search(name, [[1.0, 2.0]], group_by_field="vector")
    with pytest.raises(grpc.RpcError, match="CreateResourceGroup"):
        client.create_resource_group("other")
    with pytest.raises(MilvusException, match="collection not found"):
        client.query("missing", "id > 0")
    assert count_rows(client, name) == 0


def test_alias_release_and_recreation(client: MilvusClient, name: str) -> None:
    alias = f"{name}_alias"
    client.create_collection(name, dimension=DIMENSION)
    client.create_alias(name, alias)
    insert_vectors(client, alias, 10)
    assert client.list_aliases(name)["aliases"] == [alias]
    assert client.describe_alias(alias)["collection_name"] == name

    client.release_collection(name)
    with pytest.raises(MilvusException, match="not loaded"):
        count_rows(client, alias)
    client.load_collection(name)
    assert count_rows(client, alias) == 10

    client.drop_alias(alias)
    client.drop_collection(name)
    client.create_collection(name, dimension=DIMENSION)
    assert count_rows(client, name) == 0


def test_compaction_completes_and_drops_deleted_rows(
    client: MilvusClient, name: str
) -> None:
    client.create_collection(name, dimension=DIMENSION)
    for row_count in (500, 300):
        insert_vectors(client, name, row_count)
        client.flush(name)
    job_id = client.compact(name)
    deadline = time.monotonic() + 60
    while client.get_compaction_state(job_id) != "Completed":
        assert time.monotonic() < deadline, "the compaction did not complete in 60 s"
        time.sleep(0.1)
    assert (
        sum(segment.num_rows for segment in client.list_persistent_segments(name))
        == 500
    )
    assert count_rows(client, name) == 500


def test_schema_changes_need_generation_3(client: MilvusClient, name: str) -> None:
    remedy = "run `seguectl upgrade finalize --to 3`"
    with pytest.raises(MilvusException, match=remedy):
        client.create_collection(name, 2, properties={"collection.ttl.seconds": 60})
    client.create_collection(name, 2)
    with pytest.raises(MilvusException, match=remedy):
        client.add_collection_field(name, "size", DataType.INT64, nullable=True)
    with pytest.raises(MilvusException, match=remedy):
        client.create_partition(name, "us")
    with pytest.raises(MilvusException, match=remedy):
        client.alter_collection_properties(name, {"collection.ttl.seconds": 60})
    client.alter_collection_properties(name, {"collection.ttl.seconds": 0})
    client.drop_partition(name, "us")
