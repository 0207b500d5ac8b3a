"""Checks that iterators return each row once, also among rows of equal distance."""

import time
from typing import Any

import numpy as np
import pytest
from local_cluster import LocalCluster
from pymilvus import Collection, MilvusClient, MilvusException, connections

pytestmark = pytest.mark.pymilvus

ROW_COUNT = 20_000
DIMENSION = 16


def create_tied_rows(client: MilvusClient, name: str, metric: str) -> np.ndarray:
    """Inserts vectors that occur 5 times each, and one that occurs 1,500 times."""
    random = np.random.default_rng(3)
    vectors = random.integers(-50, 50, size=(ROW_COUNT // 5, DIMENSION)).repeat(5, 0)
    vectors[:1500] = vectors[0]
    vectors = random.permutation(vectors).astype(np.float32)
    client.create_collection(name, DIMENSION, metric_type=metric, num_shards=3)
    rows = [{"id": key, "vector": vector} for key, vector in enumerate(vectors)]
    client.insert(name, rows[:-1000])
    client.flush(name)
    client.insert(name, rows[-1000:])
    return vectors


def read_pages(iterator: Any, page_count: int = ROW_COUNT) -> list[Any]:
    rows: list[Any] = []
    for _ in range(page_count):
        if not (page := iterator.next()):
            break
        rows += [page[index] for index in range(len(page))]
    return rows


def list_keys(rows: list[Any]) -> list[int]:
    return [row["id"] for row in rows]


def sort_by_squared_norm(vectors: np.ndarray) -> list[int]:
    """Returns the keys by distance from the origin, which is exact for these integers."""
    return np.argsort((vectors**2).sum(axis=1), kind="stable").tolist()


@pytest.mark.parametrize("metric", ["L2", "IP", "COSINE"])
def test_search_iterator_orders_every_row_by_score_and_key(
    client: MilvusClient, name: str, metric: str
) -> None:
    vectors = create_tied_rows(client, name, metric)
    hits = read_pages(client.search_iterator(name, [vectors[1]], batch_size=333))
    assert sorted(list_keys(hits)) == list(range(ROW_COUNT))
    sign = 1 if metric == "L2" else -1
    order = [(sign * hit["distance"], hit["id"]) for hit in hits]
    assert order == sorted(order)

    radius = hits[3000]["distance"]
    iterator = client.search_iterator(
        name,
        [vectors[1]],
        batch_size=50,
        filter="id % 2 == 0",
        round_decimal=0,
        search_params={"params": {"radius": radius}},
    )
    assert list_keys(read_pages(iterator)) == [
        key for distance, key in order if distance < sign * radius and key % 2 == 0
    ]


@pytest.mark.filterwarnings("ignore:.*ORM-style")
@pytest.mark.parametrize("metric", ["L2", "IP", "COSINE"])
def test_search_iterators_have_the_scores_of_a_search(
    cluster: LocalCluster, client: MilvusClient, name: str, metric: str
) -> None:
    client.create_collection(name, 128, metric_type=metric, consistency_level="Strong")
    query, *vectors = np.random.default_rng(1).standard_normal((201, 128)).tolist()
    client.insert(name, [{"id": key, "vector": row} for key, row in enumerate(vectors)])
    hits = client.search(name, [query], limit=len(vectors))[0]
    expected = [(hit["id"], hit["distance"]) for hit in hits]
    connections.connect(name, uri=cluster.get_uri())
    for row_count in [20, 21, 22, 23, len(vectors)]:
        bounds = {"radius": expected[row_count][1]} if row_count < len(vectors) else {}
        parameters = {"metric_type": metric, "params": bounds}
        for iterator in [
            client.search_iterator(name, [query], 9, search_params=parameters),
            Collection(name, using=name).search_iterator(
                [query], "vector", parameters, batch_size=9
            ),
        ]:
            actual = [(hit["id"], hit["distance"]) for hit in read_pages(iterator)]
            assert actual == expected[:row_count]
    connections.disconnect(name)


def test_iterators_continue_on_restarted_proxies(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    vectors = create_tied_rows(client, name, "L2")
    query = client.query_iterator(name, batch_size=700, filter="id % 3 > 0", offset=5)
    search = client.search_iterator(name, [[0.0] * DIMENSION], batch_size=700)
    rows, hits = read_pages(query, 3), read_pages(search, 3)
    for node in cluster.read_state()["nodes"]:
        if node["role"] == "proxy":
            cluster.run_command("segue-dev", "node", "restart", node["id"])
    assert (
        list_keys(rows + read_pages(query))
        == [key for key in range(ROW_COUNT) if key % 3 > 0][5:]
    )
    assert list_keys(hits + read_pages(search)) == sort_by_squared_norm(vectors)


@pytest.mark.filterwarnings("ignore:.*ORM-style")
def test_orm_search_iterator_returns_each_row_once(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    """The ORM has the older protocol, in which the client widens a range search."""
    vectors = create_tied_rows(client, name, "L2")
    connections.connect(name, uri=cluster.get_uri())
    iterator = Collection(name, using=name).search_iterator(
        [[0.0] * DIMENSION], "vector", {"metric_type": "L2"}, batch_size=700
    )
    assert list_keys(read_pages(iterator)) == sort_by_squared_norm(vectors)
    connections.disconnect(name)


def test_iterators_refuse_another_collection_of_the_same_name(
    client: MilvusClient, name: str
) -> None:
    client.create_collection(name, 2)
    iterators = [client.query_iterator(name), client.search_iterator(name, [[1.0, 0]])]
    client.drop_collection(name)
    client.create_collection(name, 2)
    for iterator in iterators:
        with pytest.raises(MilvusException, match="iterator began on collection ID"):
            iterator.next()


@pytest.mark.filterwarnings("ignore:.*ORM-style")
@pytest.mark.parametrize("protocol", ["client", "orm"])
def test_search_iterator_returns_rows_that_are_replaced_meanwhile_once(
    cluster: LocalCluster, client: MilvusClient, name: str, protocol: str
) -> None:
    vectors = create_tied_rows(client, name, "L2")
    expected_keys = sort_by_squared_norm(vectors)
    origin = [0.0] * DIMENSION
    connections.connect(name, uri=cluster.get_uri())
    if protocol == "orm":
        iterator = Collection(name, using=name).search_iterator(
            [origin], "vector", {"metric_type": "L2"}, batch_size=700
        )
    else:
        iterator = client.search_iterator(name, [origin], batch_size=700)
    hits = read_pages(iterator, 3)
    behind_cursor = [{"id": key, "vector": origin} for key in expected_keys[-100:]]
    after_cursor = [
        {"id": key, "vector": [99.0] * DIMENSION} for key in expected_keys[:100]
    ]
    client.upsert(name, behind_cursor + after_cursor)
    client.flush(name)
    assert list_keys(hits + read_pages(iterator)) == expected_keys
    connections.disconnect(name)


def crash_query_nodes(cluster: LocalCluster) -> None:
    for node in cluster.read_state()["nodes"]:
        if node["role"] == "query":
            # A planned restart would wait for the iterators.
            cluster.run_command("segue-dev", "node", "kill", node["id"])
            cluster.run_command("segue-dev", "node", "restart", node["id"])


def test_search_iterator_without_its_view_fails_only_if_its_rows_are_gone(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    vectors = create_tied_rows(client, name, "L2")
    origin = [0.0] * DIMENSION
    even, odd = (
        client.search_iterator(
            name, [origin], batch_size=700, filter=f"id % 2 == {parity}"
        )
        for parity in (0, 1)
    )
    even_hits = read_pages(even, 2)
    read_pages(odd, 2)
    client.upsert(name, [{"id": 1, "vector": origin}, {"id": 2, "vector": vectors[2]}])
    job_id = client.compact(name)
    deadline = time.monotonic() + 60
    while client.get_compaction_state(job_id) != "Completed":
        assert time.monotonic() < deadline, "the compaction did not complete in 60 s"
        time.sleep(0.1)
    crash_query_nodes(cluster)
    assert list_keys(even_hits + read_pages(even)) == [
        key for key in sort_by_squared_norm(vectors) if key % 2 == 0
    ]
    with pytest.raises(MilvusException, match="search iterator has expired"):
        odd.next()

    vectors[1] = origin
    restored = client.search_iterator(name, [origin], batch_size=700)
    hits = read_pages(restored, 2)
    expected_keys = sort_by_squared_norm(vectors)
    client.upsert(name, [{"id": expected_keys[-1], "vector": origin}])
    client.delete(name, [expected_keys[-2]])
    crash_query_nodes(cluster)
    assert list_keys(hits + read_pages(restored)) == expected_keys
