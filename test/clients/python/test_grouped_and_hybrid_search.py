"""Compares grouped and hybrid searches with a brute-force model."""

import math
import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from lifecycle import (
    SPLIT_FLAGS,
    check_across_conversion,
    check_across_copies,
    check_across_rewrites,
)
from local_cluster import LocalCluster, start_cluster
from pymilvus import (
    AnnSearchRequest,
    DataType,
    Function,
    FunctionType,
    MilvusClient,
    MilvusException,
    RRFRanker,
    WeightedRanker,
)
from test_rest import Collection

pytestmark = pytest.mark.pymilvus

Row = dict[str, Any]
# A key and its score.
Hit = tuple[int, float]
METRICS = {"image": "L2", "text": "IP", "audio": "COSINE"}
GROUP_FIELDS = ["parent", "brand", "is_new", "id"]
FILTERS = {
    "": lambda row: True,
    "parent > 2": lambda row: row["parent"] > 2,
    "parent < 0": lambda row: False,
    "id in [1, 2, 3, 5, 8, 13]": lambda row: row["id"] in (1, 2, 3, 5, 8, 13),
}


def create_products(client: MilvusClient, name: str) -> None:
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("parent", DataType.INT32)
    schema.add_field("brand", DataType.VARCHAR, max_length=8, nullable=True)
    schema.add_field("is_new", DataType.BOOL, nullable=True)
    schema.add_field("price", DataType.DOUBLE)
    indexes = client.prepare_index_params()
    for field, metric in METRICS.items():
        schema.add_field(field, DataType.FLOAT_VECTOR, dim=4)
        indexes.add_index(field, index_type="FLAT", metric_type=metric)
    client.create_collection(
        name,
        schema=schema,
        index_params=indexes,
        num_shards=3,
        consistency_level="Strong",
    )


def make_vector(generator: random.Random, center: float = 0) -> list[float]:
    """The components are multiples of 1/64, so that L2 and IP are exact in float32."""
    return [center + generator.randint(-128, 128) / 64 for _ in range(4)]


def make_row(generator: random.Random, key: int) -> Row:
    """Half of the rows have the parent 0, and are nearest under L2."""
    parent = generator.choice([0, int(generator.expovariate(1 / 20))])
    return {
        "id": key,
        "parent": parent,
        "brand": [None, "", "a", "b", "ü"][min(parent // 3, 4)],
        "is_new": generator.choice([True] * 30 + [False, None]),
        "price": generator.random(),
        "image": make_vector(generator, parent / 4),
        "text": make_vector(generator),
        "audio": make_vector(generator),
    }


def iterate_states(
    client: MilvusClient, name: str, generator: random.Random
) -> Iterator[dict[int, Row]]:
    """Yields the live rows without a segment, and then with segments and unflushed rows."""
    create_products(client, name)
    rows: dict[int, Row] = {}
    for _ in range(3):
        written = [make_row(generator, k) for k in generator.sample(range(900), 400)]
        client.upsert(name, written)
        deleted_keys = generator.sample(range(900), 100)
        client.delete(name, ids=deleted_keys)
        rows |= {row["id"]: row for row in written}
        rows = {key: row for key, row in rows.items() if key not in deleted_keys}
        yield rows
        client.flush(name)


def compute_score(metric: str, left: list[float], right: list[float]) -> float:
    if metric == "L2":
        return sum((a - b) ** 2 for a, b in zip(left, right))
    product = sum(a * b for a, b in zip(left, right))
    if metric == "IP":
        return product
    return product / math.hypot(*left) / math.hypot(*right)


def sort_hits(scores: dict[int, float], is_ascending: bool) -> list[Hit]:
    sign = 1 if is_ascending else -1
    return sorted(scores.items(), key=lambda hit: (sign * round(hit[1], 12), hit[0]))


def rank_rows(
    rows: dict[int, Row], field: str, vector: list[float], expression: str
) -> list[Hit]:
    scores = {
        key: compute_score(METRICS[field], row[field], vector)
        for key, row in rows.items()
        if FILTERS[expression](row)
    }
    return sort_hits(scores, METRICS[field] == "L2")


def group_hits(
    rows: dict[int, Row], hits: list[Hit], field: str, size: int
) -> list[list[Hit]]:
    groups: dict[Any, list[Hit]] = {}
    for hit in hits:
        groups.setdefault(rows[hit[0]][field], []).append(hit)
    return [group[:size] for group in groups.values()]


def join_groups(groups: list[list[Hit]]) -> list[Hit]:
    return [hit for group in groups for hit in group]


def assert_hits(hits: list[Any], rows: dict[int, Row], expected: list[Hit]) -> None:
    assert [hit["id"] for hit in hits] == [key for key, _ in expected]
    scores = [score for _, score in expected]
    assert [hit["distance"] for hit in hits] == pytest.approx(scores, 1e-5, 1e-6)
    prices = [rows[key]["price"] for key, _ in expected]
    assert [hit.get("entity", hit)["price"] for hit in hits] == prices


def check_grouped_search(
    client: MilvusClient,
    name: str,
    rows: dict[int, Row],
    generator: random.Random,
    rest: Collection | None = None,
) -> None:
    field = generator.choice(list(METRICS))
    group_field = generator.choice(GROUP_FIELDS)
    expression = generator.choice(["", "", *FILTERS])
    limit, offset = generator.choice([1, 2, 7, 99]), generator.choice([0, 0, 2])
    size = generator.choice([1, 1, 2, 5])
    vectors = [make_vector(generator) for _ in range(generator.randint(1, 3))]
    results = client.search(
        name,
        vectors,
        anns_field=field,
        filter=expression,
        limit=limit,
        offset=offset,
        output_fields=["price"],
        group_by_field=group_field,
        group_size=size,
        strict_group_size=generator.random() < 0.5,
    )
    all_expected = []
    for vector, hits in zip(vectors, results, strict=True):
        ranking = rank_rows(rows, field, vector, expression)
        groups = group_hits(rows, ranking, group_field, size)
        expected = join_groups(groups[offset:][:limit])
        assert_hits(hits, rows, expected)
        all_expected += expected
    if rest and generator.random() < 0.25:
        hits = rest.get_data(
            "entities/search",
            data=vectors,
            annsField=field,
            filter=expression,
            limit=limit,
            offset=offset,
            outputFields=["price"],
            groupingField=group_field,
            groupSize=size,
            strictGroupSize=True,
        )
        assert_hits(hits, rows, all_expected)


def test_grouped_search_matches_the_model(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    generator = random.Random(1)
    for rows in iterate_states(client, name, generator):
        for _ in range(40):
            check_grouped_search(
                client, name, rows, generator, Collection(cluster, name)
            )


def normalize_score(metric: str, score: float) -> float:
    if metric == "COSINE":
        return (1 + score) / 2
    if metric == "IP":
        return 0.5 + math.atan(score) / math.pi
    return 1 - 2 * math.atan(score) / math.pi


def fuse_rankings(
    rankings: list[list[Hit]], metrics: list[str], parameters: dict[str, Any]
) -> list[Hit]:
    is_ascending = parameters.get("norm_score") is False and set(metrics) == {"L2"}
    scores: dict[int, float] = {}
    for index, (ranking, metric) in enumerate(zip(rankings, metrics)):
        for rank, (key, score) in enumerate(ranking, 1):
            if "k" in parameters:
                score = 1 / (parameters["k"] + rank)
            else:
                if parameters["norm_score"] or (metric == "L2" and not is_ascending):
                    score = normalize_score(metric, score)
                score *= parameters["weights"][index]
            scores[key] = scores.get(key, 0) + score
    return sort_hits(scores, is_ascending)


def make_ranker(parameters: dict[str, Any], is_function: bool) -> Any:
    strategy = "rrf" if "k" in parameters else "weighted"
    if is_function:
        return Function(
            "ranker",
            FunctionType.RERANK,
            input_field_names=[],
            params={"reranker": strategy, **parameters},
        )
    if strategy == "rrf":
        return RRFRanker(parameters["k"])
    return WeightedRanker(*parameters["weights"], norm_score=parameters["norm_score"])


def check_hybrid_search(
    client: MilvusClient,
    name: str,
    rows: dict[int, Row],
    generator: random.Random,
    rest: Collection | None = None,
) -> None:
    query_count = generator.randint(1, 2)
    searches: list[dict[str, Any]] = [
        {
            "data": [make_vector(generator) for _ in range(query_count)],
            "annsField": generator.choice(list(METRICS)),
            "filter": generator.choice(["", "", *FILTERS]),
            "limit": generator.choice([1, 10, 60]),
        }
        for _ in range(generator.randint(1, 3))
    ]
    parameters: dict[str, Any] = {"k": generator.choice([1, 60])}
    if generator.random() < 0.6:
        parameters = {
            "weights": [generator.choice([0.25, 0.5, 1]) for _ in searches],
            "norm_score": generator.random() < 0.5,
        }
    limit, offset = generator.choice([3, 20]), generator.choice([0, 0, 2])
    group_field = generator.choice([None, None, "parent", "brand"])
    size = generator.choice([1, 3]) if group_field else 1
    results = client.hybrid_search(
        name,
        [
            AnnSearchRequest(
                s["data"], s["annsField"], {}, s["limit"], expr=s["filter"]
            )
            for s in searches
        ],
        make_ranker(parameters, generator.random() < 0.3),
        limit=limit,
        offset=offset,
        output_fields=["price"],
        group_by_field=group_field,
        group_size=size,
    )
    assert len(results) == query_count
    all_expected = []
    for index, hits in enumerate(results):
        rankings = []
        for search in searches:
            field = search["annsField"]
            vector = search["data"][index]
            ranking = rank_rows(rows, field, vector, search["filter"])
            groups = group_hits(rows, ranking, group_field or "id", size)
            scores = dict(join_groups(groups[: search["limit"]]))
            rankings.append(sort_hits(scores, METRICS[field] == "L2"))
        metrics = [METRICS[search["annsField"]] for search in searches]
        fused = fuse_rankings(rankings, metrics, parameters)
        groups = group_hits(rows, fused, group_field or "id", size)
        expected = join_groups(groups[offset:][:limit])
        assert_hits(hits, rows, expected)
        all_expected += expected
    if rest and generator.random() < 0.25:
        strategy = "rrf" if "k" in parameters else "weighted"
        function = {
            "name": "ranker",
            "type": "Rerank",
            "params": {"reranker": strategy, **parameters},
        }
        ranker: dict[str, Any] = generator.choice(
            [
                {"rerank": {"strategy": strategy, "params": parameters}},
                {"functionScore": {"functions": [function]}},
            ]
        )
        hits = rest.get_data(
            "entities/hybrid_search",
            search=searches,
            limit=limit,
            offset=offset,
            outputFields=["price"],
            groupingField=group_field,
            groupSize=size,
            **ranker,
        )
        assert_hits(hits, rows, all_expected)


def test_hybrid_search_matches_the_model(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    generator = random.Random(2)
    for rows in iterate_states(client, name, generator):
        for _ in range(40):
            check_hybrid_search(
                client, name, rows, generator, Collection(cluster, name)
            )


def test_searches_and_partial_upserts_match_the_model_across_rewrites_and_copies(
    tmp_path: Path,
) -> None:
    name, generator = "products", random.Random(3)
    rows: dict[int, Row] = {}

    def write_rows(row_count: int) -> None:
        keys = generator.sample(range(5000), row_count)
        written = {key: make_row(generator, key) for key in keys}
        client.upsert(name, list(written.values()))
        rows.update(written)
        for fields in (["parent", "price"], ["brand"], ["image", "is_new"]):
            changed = [make_row(generator, k) for k in generator.sample(list(rows), 60)]
            patches = [{f: row[f] for f in ["id", *fields]} for row in changed]
            client.upsert(name, patches, partial_update=True)
            for patch in patches:
                rows[patch["id"]] |= patch
        deleted_keys = generator.sample(list(rows), 60)
        client.delete(name, ids=deleted_keys)
        for key in deleted_keys:
            del rows[key]

    def check_reads(reader: MilvusClient, read_name: str) -> None:
        stored = reader.query(read_name, "id >= 0", ["*"])
        assert {row["id"]: dict(row) for row in stored} == rows
        for _ in range(10):
            check_grouped_search(reader, read_name, rows, generator)
            check_hybrid_search(reader, read_name, rows, generator)

    with start_cluster(tmp_path / "cluster", 1, *SPLIT_FLAGS) as cluster:
        client = MilvusClient(cluster.get_uri(), timeout=60)
        create_products(client, name)
        write_rows(600)
        check_across_conversion(cluster, client, name, write_rows, check_reads)
        check_across_rewrites(client, name, write_rows, check_reads)
        check_across_copies(cluster, name, tmp_path, check_reads)


def make_fixed_row(key: int, parent: int, value: float) -> Row:
    vectors = {field: [value, 0, 0, 1] for field in METRICS}
    return make_row(random.Random(0), key) | vectors | {"parent": parent}


def test_rank_group_scorer_orders_the_groups(client: MilvusClient, name: str) -> None:
    create_products(client, name)
    values = [(0, 9), (0, 1), (1, 6), (1, 5), (2, 7)]
    client.insert(name, [make_fixed_row(k, *row) for k, row in enumerate(values)])
    for scorer, expected_keys in [
        ("max", [0, 1, 4, 2, 3]),
        ("sum", [2, 3, 0, 1, 4]),
        ("avg", [4, 2, 3, 0, 1]),
    ]:
        (hits,) = client.hybrid_search(
            name,
            [AnnSearchRequest([[1.0, 0, 0, 0]], "text", {}, 3)],
            WeightedRanker(1, norm_score=False),
            group_by_field="parent",
            group_size=2,
            rank_group_scorer=scorer,
        )
        assert [hit["id"] for hit in hits] == expected_keys


def test_hybrid_search_scores_one_version_of_a_row(
    client: MilvusClient, name: str
) -> None:
    """The two searches have opposite scores for each version, whose sum is 0."""
    create_products(client, name)
    client.insert(name, [make_fixed_row(key, 0, 0) for key in range(6)])
    is_stopped = threading.Event()

    def write_versions() -> None:
        version = 0
        while not is_stopped.is_set():
            version += 1
            client.upsert(name, [make_fixed_row(k, 0, version) for k in range(6)])

    requests = [AnnSearchRequest([[x, 0, 0, 0]], "text", {}, 6) for x in (1.0, -1.0)]
    ranker, versions = WeightedRanker(1, 1, norm_score=False), set[float]()
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_versions)
        try:
            while len(versions) < 30 and not writer.done():
                (hits,) = client.hybrid_search(
                    name, requests, ranker, output_fields=["text"]
                )
                assert [hit["distance"] for hit in hits] == [0] * 6
                versions.add(hits[0]["entity"]["text"][0])
        finally:
            is_stopped.set()
        writer.result()


def test_invalid_searches_name_their_parameter(client: MilvusClient, name: str) -> None:
    create_products(client, name)
    vector = [1.0, 0, 0, 0]
    invalid_options: list[tuple[str, dict[str, Any]]] = [
        ("group_by_field", {"group_by_field": "price"}),
        ("group_by_field", {"group_by_field": "absent"}),
        ("group_size", {"group_size": 0}),
        ("group_size", {"group_size": 2000}),
        ("strict_group_size", {"strict_group_size": "maybe"}),
        ("radius", {"search_params": {"params": {"radius": 1}}}),
    ]
    for message, options in invalid_options:
        options = {"anns_field": "image", "group_by_field": "parent"} | options
        with pytest.raises(MilvusException, match=message):
            client.search(name, [vector], **options)

    request = AnnSearchRequest([vector], "image", {}, 5)
    for message, other, ranker in [
        ("weights has 1", request, WeightedRanker(1)),
        ("weights is", request, WeightedRanker(1, 2)),
        ("k is", request, RRFRanker(0)),
        ("decay", request, make_ranker({"k": 1, "reranker": "decay"}, True)),
        ("search 1: .*nq is 2", AnnSearchRequest([vector] * 2, "text", {}, 5), None),
        ("offset", AnnSearchRequest([vector], "text", {"offset": 1}, 5), None),
        ("dimension", AnnSearchRequest([[1.0]], "text", {}, 5), None),
    ]:
        with pytest.raises(MilvusException, match=message):
            client.hybrid_search(name, [request, other], ranker or RRFRanker())
