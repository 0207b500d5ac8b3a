"""Measures the servers' CPU time and the latency of keyword, dense and hybrid searches on a local cluster.

Usage: python time_text_search.py DIRECTORY CORPUS ROW_COUNT, after `segue-dev up --dir DIRECTORY`.
CORPUS has one text per line, which is repeated if it has fewer than ROW_COUNT.
"""

import http.client
import json
import os
import re
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from pymilvus import (
    AnnSearchRequest,
    DataType,
    Function,
    FunctionType,
    MilvusClient,
    RRFRanker,
)

NAME = "texts"
DIMENSION = 128
BATCH_ROWS = 10_000
QUERY_COUNT = 1000
GENERATOR = np.random.default_rng(1)
PROJECTION = GENERATOR.standard_normal((24, DIMENSION), dtype=np.float32)


def generate_vectors(count: int) -> Any:
    return GENERATOR.standard_normal((count, 24), dtype=np.float32) @ PROJECTION


def load_rows(client: MilvusClient, texts: list[str], row_count: int) -> None:
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    options = {"max_length": 65535, "enable_analyzer": True, "enable_match": True}
    schema.add_field("text", DataType.VARCHAR, **options)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=DIMENSION)
    schema.add_field("terms", DataType.SPARSE_FLOAT_VECTOR)
    schema.add_function(Function("bm25", FunctionType.BM25, ["text"], ["terms"]))
    indexes = client.prepare_index_params()
    indexes.add_index("vector", "AUTOINDEX", metric_type="L2")
    client.create_collection(NAME, schema=schema, index_params=indexes, num_shards=2)
    for start in range(0, row_count, BATCH_ROWS):
        rows = [
            {"id": key, "text": texts[key % len(texts)], "vector": vector}
            for key, vector in enumerate(generate_vectors(BATCH_ROWS), start)
        ]
        client.insert(NAME, rows)
    client.flush(NAME)
    while client.describe_index(NAME, "vector")["pending_index_rows"]:
        time.sleep(1)
    client.delete(NAME, ids=list(range(0, row_count, 20)))


def read_cpu_seconds(state: dict[str, Any]) -> float:
    """Returns the sum over the proxies and the query nodes."""
    ticks = 0
    for node in state["nodes"]:
        if node["role"] in ("proxy", "query"):
            fields = Path(f"/proc/{node['pid']}/stat").read_text().split()
            ticks += int(fields[13]) + int(fields[14])
    return ticks / os.sysconf("SC_CLK_TCK")


def time_searches(directory: str, corpus: str, row_count: int) -> None:
    state = json.loads((Path(directory) / "cluster.json").read_text())
    client = MilvusClient(f"http://{state['endpoint']}")
    connection = http.client.HTTPConnection(state["endpoint"])
    texts = [line[:4096] for line in Path(corpus).read_text().splitlines()]
    load_rows(client, texts, row_count)
    samples = texts[:: len(texts) // QUERY_COUNT][:QUERY_COUNT]
    words = [re.findall(r"[^\W_]+", text) for text in samples]
    vectors = generate_vectors(QUERY_COUNT).tolist()

    def get_text(index: int) -> str:
        return " ".join(words[index][:4])

    def search_vector(index: int, template: str = "") -> Any:
        expression = template.format(max(words[index], key=len))
        return client.search(NAME, [vectors[index]], expression, anns_field="vector")

    def search_text(index: int, level: str = "Bounded") -> Any:
        data = [get_text(index)]
        return client.search(NAME, data, anns_field="terms", consistency_level=level)

    def search_over_rest(index: int) -> None:
        body = {"collectionName": NAME, "annsField": "terms", "limit": 10}
        text = json.dumps({**body, "data": [get_text(index)]})
        connection.request("POST", "/v2/vectordb/entities/search", text)
        assert json.load(connection.getresponse())["code"] == 0

    def search_both(index: int) -> Any:
        dense = AnnSearchRequest([vectors[index]], "vector", {}, 10)
        sparse = AnnSearchRequest([get_text(index)], "terms", {}, 10)
        return client.hybrid_search(NAME, [dense, sparse], RRFRanker())

    cases: list[tuple[str, int, Callable[[int], Any]]] = [
        ("dense", QUERY_COUNT, search_vector),
        ("BM25", QUERY_COUNT, search_text),
        ("BM25, strong", QUERY_COUNT, lambda i: search_text(i, "Strong")),
        ("BM25, REST", QUERY_COUNT, search_over_rest),
        ("hybrid", QUERY_COUNT, search_both),
        (
            "TEXT_MATCH",
            QUERY_COUNT,
            lambda i: search_vector(i, "TEXT_MATCH(text, '{}')"),
        ),
        ("like", 30, lambda i: search_vector(i, "text like '%{}%'")),
    ]
    # The first round lets the nodes build the indexes of the filters.
    for round_number in range(4):
        for name, count, search in cases:
            start_seconds, latencies = read_cpu_seconds(state), []
            for index in range(count):
                start_time = time.perf_counter()
                search(index)
                latencies.append(time.perf_counter() - start_time)
            cpu_ms = (read_cpu_seconds(state) - start_seconds) / count * 1e3
            median_ms = statistics.median(latencies) * 1e3
            print(
                f"{round_number} {name}: {cpu_ms:.2f} CPU ms, median {median_ms:.2f} ms",
                flush=True,
            )


if __name__ == "__main__":
    time_searches(sys.argv[1], sys.argv[2], int(sys.argv[3]))
