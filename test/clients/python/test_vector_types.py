"""Compares float16 and bfloat16 vectors with a brute-force model, on generation 3."""

import base64
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from lifecycle import check_across_copies, check_across_rewrites
from local_cluster import LocalCluster
from pymilvus import (
    AnnSearchRequest,
    DataType,
    MilvusClient,
    MilvusException,
    RRFRanker,
)
from test_rest import Collection

DIMENSION = 19
STRONG: dict[str, Any] = {"consistency_level": "Strong"}
pytestmark = pytest.mark.pymilvus


@pytest.fixture
def cluster(latest_cluster: LocalCluster) -> LocalCluster:
    return latest_cluster


def encode_vector(field: str, vector: np.ndarray) -> bytes:
    if field == "float16":
        return vector.astype(np.float16).tobytes()
    return (vector.astype(np.float32).view(np.uint32) >> 16).astype(np.uint16).tobytes()


def decode_vector(field: str, data: bytes) -> np.ndarray:
    if field == "float16":
        return np.frombuffer(data, np.float16).astype(np.float64)
    bits = np.frombuffer(data, np.uint16).astype(np.uint32) << 16
    return bits.view(np.float32).astype(np.float64)


def create_collection(client: MilvusClient, name: str) -> None:
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("float16", DataType.FLOAT16_VECTOR, dim=DIMENSION)
    schema.add_field("bfloat16", DataType.BFLOAT16_VECTOR, dim=DIMENSION)
    schema.add_field("price", DataType.INT64)
    indexes = client.prepare_index_params()
    indexes.add_index("float16", "AUTOINDEX", metric_type="L2")
    indexes.add_index("bfloat16", "FLAT", metric_type="IP")
    client.create_collection(name, schema=schema, index_params=indexes, num_shards=3)


class Model:
    """The rows of a collection, with random writes and checks of its reads."""

    def __init__(self, client: MilvusClient, name: str) -> None:
        self.client, self.name = client, name
        self.generator = np.random.default_rng(1)
        self.rows: dict[int, dict[str, Any]] = {}

    def generate_vector(self, field: str) -> bytes:
        return encode_vector(field, self.generator.standard_normal(DIMENSION))

    def write_rows(self, row_count: int) -> None:
        keys = self.generator.choice(4000, row_count, replace=False).tolist()
        rows = [
            {"id": key, "price": int(self.generator.integers(100))}
            | {field: self.generate_vector(field) for field in ("float16", "bfloat16")}
            for key in keys
        ]
        self.client.upsert(self.name, rows)
        self.rows.update(zip(keys, rows, strict=True))
        patch = {"id": keys[1], "bfloat16": self.generate_vector("bfloat16")}
        self.client.upsert(self.name, [patch], partial_update=True)
        self.rows[keys[1]].update(patch)
        self.client.delete(self.name, ids=keys[::10])
        for key in keys[::10]:
            del self.rows[key]

    def rank_rows(self, field: str, query: bytes, max_price: int) -> dict[int, float]:
        keys = [key for key, row in self.rows.items() if row["price"] < max_price]
        vectors = decode_vector(field, b"".join(self.rows[key][field] for key in keys))
        vectors, target = vectors.reshape(-1, DIMENSION), decode_vector(field, query)
        if field == "float16":
            scores = ((vectors - target) ** 2).sum(axis=1)
            return {keys[index]: scores[index] for index in np.argsort(scores)}
        scores = vectors @ target
        return {keys[index]: scores[index] for index in np.argsort(-scores)}

    def check_reads(self, client: MilvusClient, name: str) -> None:
        stored = {}
        for row in client.query(name, "id >= 0", ["*"], **STRONG):
            # pymilvus 2.6 returns a vector as a list of one bytes object.
            stored[row["id"]] = {
                field: value[0] if isinstance(value, list) else value
                for field, value in row.items()
            }
        assert stored == self.rows
        for field, min_recall in (("float16", 0.9), ("bfloat16", 1)):
            for max_price in (100, 3):
                queries = [self.generate_vector(field) for _ in range(10)]
                expression, found_count = f"price < {max_price}", 0
                results = client.search(
                    name, queries, expression, anns_field=field, **STRONG
                )
                for query, hits in zip(queries, results, strict=True):
                    ranking = self.rank_rows(field, query, max_price)
                    assert [hit["distance"] for hit in hits] == pytest.approx(
                        [ranking[hit["id"]] for hit in hits], rel=1e-6
                    )
                    found_count += len({hit["id"] for hit in hits} & {*[*ranking][:10]})
                assert found_count >= 100 * min_recall, (field, max_price)


def test_reads_agree_with_the_model_across_flushes_splits_and_copies(
    cluster: LocalCluster, client: MilvusClient, name: str, tmp_path: Path
) -> None:
    create_collection(client, name)
    model = Model(client, name)
    check_across_rewrites(client, name, model.write_rows, model.check_reads)
    check_across_copies(cluster, name, tmp_path, model.check_reads)

    # A NumPy file has the exact values as float32.
    path, copy = str(tmp_path / "vectors.npy"), f"--collection={name}"
    cluster.run_command("seguectl", "export", path, copy, "--vector-field=bfloat16")
    expected = [model.rows[key]["bfloat16"] for key in sorted(model.rows)]
    assert [encode_vector("bfloat16", row) for row in np.load(path)] == expected


def test_every_form_of_a_query_finds_the_same_rows(
    client: MilvusClient, name: str
) -> None:
    create_collection(client, name)
    model = Model(client, name)
    model.write_rows(200)
    query = model.generate_vector("float16")
    expected = [*model.rank_rows("float16", query, 100)]
    array = np.frombuffer(query, np.float16)
    for form in (query, array, array.astype(np.float32), array.tolist()):
        hits = client.search(name, [form], anns_field="float16", **STRONG)[0]
        assert [hit["id"] for hit in hits] == expected[:10]
    request = AnnSearchRequest([array], "float16", {}, 10)
    hits = client.hybrid_search(name, [request], RRFRanker(), **STRONG)[0]
    assert [hit["id"] for hit in hits] == expected[:10]
    iterator = client.search_iterator(name, [array], 70, anns_field="float16")
    pages = [iterator.next() for _ in range(3)]
    assert [hit["id"] for page in pages for hit in page] == expected


def test_invalid_vectors_name_their_cause(client: MilvusClient, name: str) -> None:
    create_collection(client, name)
    zeros = np.zeros(DIMENSION, np.float16)
    row = {"id": 1, "price": 1, "float16": zeros, "bfloat16": zeros.tobytes()}
    huge = encode_vector("bfloat16", np.full(DIMENSION, 1e30))
    for change, message in (
        ({"float16": zeros + np.nan}, "component 0 is NaN"),
        ({"bfloat16": huge}, "norm"),
    ):
        with pytest.raises(MilvusException, match=message):
            client.insert(name, [row | change])
    for field, query, message in (
        ("bfloat16", zeros, "needs type BFloat16Vector"),
        ("float16", zeros[1:], "has dimension 18"),
        ("float16", zeros + np.inf, "expected a finite number"),
        ("float16", "boots!", "is a text"),
    ):
        with pytest.raises(MilvusException, match=message):
            client.search(name, [query], anns_field=field)


@pytest.mark.parametrize("field", ["float16", "bfloat16"])
def test_rest(cluster: LocalCluster, name: str, field: str) -> None:
    collection = Collection(cluster, name)
    data_type = {"float16": "Float16Vector", "bfloat16": "BFloat16Vector"}[field]
    collection.get_data(
        "collections/create",
        dimension=2,
        vectorFieldType=data_type,
        metricType="L2",
        consistencyLevel="Strong",
    )
    assert collection.get_data("collections/describe")["fields"][1]["type"] == data_type
    first, second = (
        base64.b64encode(encode_vector(field, np.array(vector))).decode()
        for vector in ([1, 2], [4, 6])
    )
    # 0.9999 is nearest to 1 in both types.
    rows = [{"id": 1, "vector": [0.9999, 2]}, {"id": 2, "vector": second}]
    collection.get_data("entities/insert", data=rows)
    stored = collection.get_data("entities/get", id=[1, 2])
    assert stored == [{"id": 1, "vector": first}, rows[1]]
    for query in ([1, 2], first):
        hits = collection.get_data("entities/search", data=[query])
        assert hits == [{"id": 1, "distance": 0}, {"id": 2, "distance": 25}]
    for vector, message in (
        ([1, 3.4e38], f"outside the range of {data_type}"),
        ("AAAA", "is not the base64"),
        ("AAA=", "the dimension is 1"),
    ):
        data = [{"id": 3, "vector": vector}]
        assert (
            message in collection.send_request("entities/insert", data=data)["message"]
        )
