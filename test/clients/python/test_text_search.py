"""Compares BM25, sparse vector searches and TEXT_MATCH with a brute-force model, on generation 3."""

import math
import random
import re
from collections import Counter
from pathlib import Path
from typing import Any

import pytest
from lifecycle import check_across_copies, check_across_rewrites
from local_cluster import LocalCluster
from pymilvus import (
    AnnSearchRequest,
    CollectionSchema,
    DataType,
    Function,
    FunctionType,
    MilvusClient,
    MilvusException,
    RRFRanker,
    connections,
)
from pymilvus import Collection as OrmCollection
from test_rest import Collection

WORDS = [f"Wört{number}" for number in range(60)]
WORD_WEIGHTS = [1 / rank for rank in range(1, len(WORDS) + 1)]
K1, B = 1.6, 0.4
STRONG: dict[str, Any] = {"consistency_level": "Strong"}
Row = dict[str, Any]
pytestmark = pytest.mark.pymilvus


@pytest.fixture
def cluster(latest_cluster: LocalCluster) -> LocalCluster:
    return latest_cluster


def create_products(
    client: MilvusClient, name: str, **title_options: Any
) -> CollectionSchema:
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    options = {"enable_analyzer": True, "enable_match": True, **title_options}
    schema.add_field(
        "title", DataType.VARCHAR, max_length=512, nullable=True, **options
    )
    schema.add_field("terms", DataType.SPARSE_FLOAT_VECTOR)
    schema.add_field("sparse", DataType.SPARSE_FLOAT_VECTOR)
    schema.add_field("price", DataType.INT64)
    schema.add_function(Function("bm25", FunctionType.BM25, ["title"], ["terms"]))
    indexes = client.prepare_index_params()
    parameters = {"bm25_k1": K1, "bm25_b": B, "inverted_index_algo": "DAAT_MAXSCORE"}
    indexes.add_index("terms", "AUTOINDEX", metric_type="BM25", params=parameters)
    indexes.add_index("sparse", "SPARSE_INVERTED_INDEX", metric_type="IP")
    client.create_collection(name, schema=schema, index_params=indexes, num_shards=3)
    return schema


def split_terms(text: str | None) -> list[str]:
    return re.findall(r"\w+", (text or "").lower())


def rank_keys(scores: dict[int, float]) -> list[int]:
    return sorted(scores, key=lambda key: (-scores[key], key))


class Model:
    """The rows of a collection, with random writes and checks of its reads."""

    def __init__(self, client: MilvusClient, name: str) -> None:
        self.client, self.name = client, name
        self.generator = random.Random(1)
        self.rows: dict[int, Row] = {}

    def generate_text(self, max_length: int) -> str:
        length = self.generator.randint(1, max_length)
        return ", ".join(self.generator.choices(WORDS, WORD_WEIGHTS, k=length))

    def generate_vector(self) -> dict[int, float]:
        indexes = self.generator.sample([*range(30), 2**32 - 2], 3)
        return {index: self.generator.randint(1, 64) / 8 for index in indexes}

    def write_rows(self, row_count: int) -> None:
        rows: list[Row] = [
            {
                "id": key,
                "title": self.generate_text(12) if key % 20 else None,
                "sparse": self.generate_vector(),
                "price": self.generator.randrange(100),
            }
            for key in self.generator.sample(range(4000), row_count)
        ]
        self.client.upsert(self.name, rows)
        self.rows.update({row["id"]: row for row in rows})
        keys = self.generator.sample(sorted(self.rows), row_count // 10)
        self.client.delete(self.name, ids=keys[1:])
        for key in keys[1:]:
            del self.rows[key]
        patch = {"id": keys[0], "title": f"{WORDS[-1]} {WORDS[-1]}"}
        self.client.upsert(self.name, [patch], partial_update=True)
        self.rows[keys[0]].update(patch)

    def compute_bm25_scores(self, query: str) -> dict[int, float]:
        documents = {key: split_terms(row["title"]) for key, row in self.rows.items()}
        mean_length = sum(map(len, documents.values())) / len(documents)
        scores: dict[int, float] = {}
        for term in split_terms(query):
            counts = {
                key: terms.count(term)
                for key, terms in documents.items()
                if term in terms
            }
            idf = math.log1p((len(documents) - len(counts) + 0.5) / (len(counts) + 0.5))
            for key, count in counts.items():
                norm = K1 * (1 - B + B * len(documents[key]) / mean_length)
                scores[key] = scores.get(key, 0) + idf * count * (K1 + 1) / (
                    count + norm
                )
        return scores

    def compute_products(self, query: dict[int, float]) -> dict[int, float]:
        return {
            key: sum(
                value * query.get(index, 0) for index, value in row["sparse"].items()
            )
            for key, row in self.rows.items()
            if query.keys() & row["sparse"].keys()
        }

    def check_searches(
        self, client: MilvusClient, name: str, expression: str, keys: set[int]
    ) -> None:
        texts = [self.generate_text(5), WORDS[-1], "unknown", "!"]
        vectors = [self.generate_vector(), self.generate_vector()]
        cases: list[tuple[str, list[Any], Any]] = [
            ("terms", texts, map(self.compute_bm25_scores, texts)),
            ("sparse", vectors, map(self.compute_products, vectors)),
        ]
        for field, queries, score_maps in cases:
            offset = self.generator.choice([0, 0, 7])
            results = client.search(
                name, queries, expression, 15, anns_field=field, offset=offset, **STRONG
            )
            for hits, scores in zip(results, score_maps, strict=True):
                ranking = [key for key in rank_keys(scores) if key in keys]
                expected = ranking[offset : offset + 15]
                assert [hit["id"] for hit in hits] == expected, (field, expression)
                assert [hit["distance"] for hit in hits] == pytest.approx(
                    [scores[key] for key in expected], rel=1e-5
                )

    def check_compound_searches(self, client: MilvusClient, name: str) -> None:
        texts = [self.generate_text(3), self.generate_text(3)]
        grouped = client.search(
            name, texts, anns_field="terms", group_by_field="price", **STRONG
        )
        for hits, text in zip(grouped, texts, strict=True):
            best_keys: dict[int, int] = {}
            for key in rank_keys(self.compute_bm25_scores(text)):
                best_keys.setdefault(self.rows[key]["price"], key)
            assert [hit["id"] for hit in hits] == list(best_keys.values())[:10]
        vector = self.generate_vector()
        requests = [
            AnnSearchRequest(texts[:1], "terms", {}, 30),
            AnnSearchRequest([vector], "sparse", {}, 30),
        ]
        fused: dict[int, float] = {}
        for scores in (
            self.compute_bm25_scores(texts[0]),
            self.compute_products(vector),
        ):
            for rank, key in enumerate(rank_keys(scores)[:30], 1):
                fused[key] = fused.get(key, 0) + 1 / (60 + rank)
        hits = client.hybrid_search(name, requests, RRFRanker(), 20, **STRONG)[0]
        assert [hit["id"] for hit in hits] == rank_keys(fused)[:20]

    def check_reads(self, client: MilvusClient, name: str) -> None:
        stored = client.query(name, "id >= 0", ["*"], **STRONG)
        assert {row["id"]: row for row in stored} == self.rows
        self.check_compound_searches(client, name)
        words = self.generator.sample(WORDS[:20], 3)
        match = f"TEXT_MATCH(title, '{' '.join(words).upper()}'"
        terms = set(split_terms(" ".join(words)))
        counts = Counter(
            key
            for key, row in self.rows.items()
            for _ in terms.intersection(split_terms(row["title"]))
        )
        for expression, predicate in {
            "id >= 0": lambda row: True,
            "price < 2": lambda row: row["price"] < 2,
            f"id in {[*range(900)]}": lambda row: row["id"] < 900,
            f"{match})": lambda row: counts[row["id"]] > 0,
            f"{match}, minimum_should_match=2)": lambda row: counts[row["id"]] > 1,
            f"not {match})": lambda row: row["title"] and not counts[row["id"]],
        }.items():
            keys = {key for key, row in self.rows.items() if predicate(row)}
            found = client.query(name, expression, ["id"], **STRONG)
            assert [row["id"] for row in found] == sorted(keys), expression
            self.check_searches(client, name, expression, keys)


def test_reads_agree_with_the_model_across_flushes_splits_and_copies(
    cluster: LocalCluster, client: MilvusClient, name: str, tmp_path: Path
) -> None:
    create_products(client, name)
    assert client.search(name, ["boot"], anns_field="terms") == [[]]
    model = Model(client, name)
    check_across_rewrites(client, name, model.write_rows, model.check_reads)

    expression = f"TEXT_MATCH(title, '{WORDS[1]}')"
    client.delete(name, filter=expression)
    model.rows = {
        key: row
        for key, row in model.rows.items()
        if WORDS[1].lower() not in split_terms(row["title"])
    }
    check_across_copies(cluster, name, tmp_path, model.check_reads)


def test_english_analyzer_and_range_search(client: MilvusClient, name: str) -> None:
    create_products(client, name, analyzer_params={"type": "english"})
    titles = ["The running shoes", "A shoe for runs and long walks", "The kettle"]
    rows = [
        {"id": key, "title": title, "sparse": {1: 1.0}, "price": 1}
        for key, title in enumerate(titles)
    ]
    client.insert(name, rows)
    options = {"anns_field": "terms", "output_fields": ["*"], **STRONG}
    hits = client.search(name, ["the RUN"], **options)[0]
    assert [hit["entity"] for hit in hits] == rows[:2]
    radius = {"params": {"radius": hits[1]["distance"]}}
    nearer = client.search(name, ["run"], search_params=radius, **options)[0]
    assert [hit["id"] for hit in nearer] == [0]
    function = client.describe_collection(name)["functions"][0]
    assert (function["name"], list(function["output_field_names"])) == (
        "bm25",
        ["terms"],
    )


def test_invalid_calls_name_their_cause(client: MilvusClient, name: str) -> None:
    for options, message in (
        ({"analyzer_params": {"type": "chinese"}}, 'analyzer "chinese"'),
        ({"analyzer_params": {"tokenizer": "icu"}}, 'tokenizer "icu"'),
        ({"enable_analyzer": False}, "with enable_analyzer"),
    ):
        with pytest.raises(MilvusException, match=message):
            create_products(client, name, **options)
    create_products(client, name, enable_match=False)
    row = {"id": 1, "title": "", "sparse": {1: -1.0}, "price": 1}
    inner_product = {"anns_field": "terms", "search_params": {"metric_type": "IP"}}
    for call, message in (
        (lambda: client.insert(name, [row]), "non-negative"),
        (lambda: client.query(name, "TEXT_MATCH(title, 'a')"), "with enable_match"),
        (lambda: client.query(name, "id > 0", ["terms"]), "has no values"),
        (lambda: client.query(name, "sparse == 1"), "is a vector field"),
        (lambda: client.search(name, ["a"], anns_field="sparse"), "needs type Sparse"),
        (lambda: client.search(name, [{1: 1.0}], anns_field="terms"), "needs type Var"),
        (lambda: client.search(name, ["a"], **inner_product), "needs BM25"),
    ):
        with pytest.raises(MilvusException, match=message):
            call()


def test_rest(cluster: LocalCluster, name: str) -> None:
    collection = Collection(cluster, name)
    text_options = {"max_length": 99, "enable_analyzer": True, "enable_match": True}
    text_options["analyzer_params"] = {"type": "english"}  # type: ignore[assignment]
    function = {"name": "bm25", "description": "", "type": "BM25"}
    function |= {"inputFieldNames": ["title"], "outputFieldNames": ["terms"]}  # type: ignore[dict-item]
    fields = [
        {"fieldName": "id", "dataType": "Int64", "isPrimary": True},
        {
            "fieldName": "title",
            "dataType": "VarChar",
            "elementTypeParams": text_options,
        },
        {"fieldName": "terms", "dataType": "SparseFloatVector"},
        {"fieldName": "sparse", "dataType": "SparseFloatVector"},
    ]
    collection.get_data(
        "collections/create",
        schema={"fields": fields, "functions": [function]},
        indexParams=[{"fieldName": "terms", "metricType": "BM25"}],
        consistencyLevel="Strong",
    )
    assert collection.get_data("collections/describe")["functions"] == [function]
    rows: list[Row] = [
        {"id": 1, "title": "Boots", "sparse": {"9": 0.5, "2": 3}},
        {"id": 2, "title": "Tents", "sparse": {}},
    ]
    listed = {**rows[0], "sparse": {"indices": [9, 2], "values": [0.5, 3]}}
    collection.get_data("entities/insert", data=[listed, rows[1]])
    assert collection.get_data("entities/get", id=[1, 2]) == rows
    match = "TEXT_MATCH(title, 'tent')"
    assert collection.get_data("entities/query", filter=match) == rows[1:]
    hits = collection.get_data("entities/search", data=["boot"], annsField="terms")
    assert hits == [{"id": 1, "distance": pytest.approx(math.log(2))}]
    hits = collection.get_data("entities/search", data=[{"9": 4}], annsField="sparse")
    assert hits == [{"id": 1, "distance": 2}]
    for vector in ({"-1": 1}, {"1": "a"}, [1], {"indices": [1, 1], "values": [1, 2]}):
        data = [{**rows[0], "sparse": vector}]
        assert (
            "sparse" in collection.send_request("entities/insert", data=data)["message"]
        )


def test_orm_reopens_its_collection(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    schema = create_products(client, name, analyzer_params={"type": "english"})
    connections.connect(name, uri=cluster.get_uri())
    assert OrmCollection(name, schema, using=name, num_shards=3).num_entities == 0
    connections.remove_connection(name)
