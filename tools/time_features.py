"""Times partial upserts, and grouped, hybrid and keyword searches, on a local cluster.

Usage, after `segue-dev up --dir DIRECTORY`:
  python time_features.py load DIRECTORY ROW_COUNT CORPUS
  python time_features.py search DIRECTORY ROW_COUNT CORPUS [CASE_PATTERN]
  python time_features.py upsert DIRECTORY ROW_COUNT CALLER_COUNT [CASE_PATTERN]
CORPUS has one text per line, and a title is two of them. seguectl must be in PATH.
"""

import http.client
import json
import multiprocessing
import os
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow
import pyarrow.compute
import pyarrow.parquet
from pymilvus import (
    AnnSearchRequest,
    DataType,
    Function,
    FunctionType,
    MilvusClient,
    RRFRanker,
)

DIMENSION, LATENT_DIMENSION = 128, 24
FILE_ROWS, CALL_ROWS = 500_000, 100
QUERY_COUNT, RECALL_QUERY_COUNT = 400, 10
PROCESS_COUNT, UPSERT_SECONDS = 4, 6
MODEL_GENERATOR = np.random.default_rng(1)
PROJECTION = MODEL_GENERATOR.standard_normal((LATENT_DIMENSION, DIMENSION), np.float32)
CENTERS = MODEL_GENERATOR.standard_normal((100, LATENT_DIMENSION), np.float32)


def draw_zipf(generator: Any, exponent: float, value_count: int, count: int) -> Any:
    """Returns ranks in [0, value_count) by inverting a continuous power law."""
    span = 1 - (value_count + 1) ** (1 - exponent)
    ranks = (1 - span * generator.random(count)) ** (1 / (1 - exponent))
    return np.minimum(ranks.astype(np.int64) - 1, value_count - 1)


def generate_products(generator: Any, count: int) -> tuple[Any, Any]:
    """Returns the category and the vector of each. Categories are uneven, overlapping clusters."""
    categories = draw_zipf(generator, 0.7, len(CENTERS), count)
    offsets = generator.standard_normal((count, LATENT_DIMENSION), np.float32)
    return categories, (CENTERS[categories] * 0.8 + offsets) @ PROJECTION


def generate_rows(first_key: int, count: int, texts: Any) -> Any:
    """A product has 1 to 9 variants, which are near its vector."""
    generator = np.random.default_rng(first_key + 2)
    parents = np.repeat(np.arange(count), generator.integers(1, 10, count))[:count]
    categories, vectors = generate_products(generator, parents[-1] + 1)
    vectors = vectors[parents] + generator.standard_normal(
        (count, DIMENSION), np.float32
    )
    first_texts = texts.take(
        generator.integers(0, len(texts), len(categories))[parents]
    )
    second_texts = texts.take(generator.integers(0, len(texts), count))
    return pyarrow.table(
        {
            "id": np.arange(first_key, first_key + count),
            "vector": pyarrow.FixedSizeListArray.from_arrays(
                vectors.ravel(), DIMENSION
            ),
            "title": pyarrow.compute.binary_join_element_wise(
                first_texts, second_texts, " "
            ),
            "parent": parents + first_key,
            "seller": draw_zipf(generator, 0.9, 10_000, count),
            "category": categories[parents],
            "price": generator.integers(0, 1000, count),
        }
    )


class Cluster:
    def __init__(self, directory: str, row_count: int) -> None:
        self.directory, self.row_count = Path(directory), row_count
        self.state = json.loads((self.directory / "cluster.json").read_text())
        self.name = f"products_{row_count}"

    def create_client(self) -> MilvusClient:
        return MilvusClient(f"http://{self.state['endpoint']}", dedicated=True)

    def create_rest_caller(self) -> Callable[[str, dict[str, Any]], Any]:
        connection = http.client.HTTPConnection(self.state["endpoint"])

        def call_rest(verb: str, body: dict[str, Any]) -> Any:
            text = json.dumps({"collectionName": self.name, **body}).encode()
            connection.request("POST", f"/v2/vectordb/entities/{verb}", text)
            response = json.load(connection.getresponse())
            if response["code"] != 0:
                raise RuntimeError(response)
            return response["data"]

        return call_rest

    def read_cpu_seconds(self, roles: tuple[str, ...]) -> float:
        ticks = 0
        for node in self.state["nodes"]:
            if node["role"] in roles:
                fields = Path(f"/proc/{node['pid']}/stat").read_text().split()
                ticks += int(fields[13]) + int(fields[14])
        return ticks / os.sysconf("SC_CLK_TCK")


def load_rows(cluster: Cluster, corpus: str) -> None:
    client = cluster.create_client()
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=DIMENSION)
    schema.add_field("title", DataType.VARCHAR, max_length=4096, enable_analyzer=True)
    for name in ("parent", "seller", "category", "price"):
        schema.add_field(name, DataType.INT64)
    schema.add_field("terms", DataType.SPARSE_FLOAT_VECTOR)
    schema.add_function(Function("bm25", FunctionType.BM25, ["title"], ["terms"]))
    indexes = client.prepare_index_params()
    indexes.add_index("vector", "AUTOINDEX", metric_type="L2")
    client.create_collection(
        cluster.name, schema=schema, index_params=indexes, num_shards=4
    )
    texts = pyarrow.array(Path(corpus).read_text().splitlines())
    path = cluster.directory / f"{cluster.name}.parquet"
    for first_key in range(0, cluster.row_count, FILE_ROWS):
        rows = generate_rows(
            first_key, min(FILE_ROWS, cluster.row_count - first_key), texts
        )
        pyarrow.parquet.write_table(
            rows, path, 50_000, compression="none", use_dictionary=False
        )
        command = ["seguectl", "import", str(path), "--collection", cluster.name]
        subprocess.run([*command, "--dir", str(cluster.directory)], check=True)
    path.unlink()
    client.flush(cluster.name)
    while client.describe_index(cluster.name, "vector")["pending_index_rows"]:
        time.sleep(1)


def time_searches(cluster: Cluster, corpus: str, pattern: str = "") -> None:
    client, call_rest = cluster.create_client(), cluster.create_rest_caller()
    generator = np.random.default_rng()
    vectors = generate_products(generator, QUERY_COUNT)[1].tolist()
    lines = generator.choice(Path(corpus).read_text().splitlines(), QUERY_COUNT)
    texts = [" ".join(line.split()[:4]) for line in lines]

    def search_grpc(
        field: str, group: str, size: int, index: int, exact: bool = False
    ) -> Any:
        data = [vectors[index] if field == "vector" else texts[index]]
        options: dict[str, Any] = (
            {"group_by_field": group, "group_size": size} if group else {}
        )
        options["search_params"] = {"params": {"exact": True}} if exact else {}
        return client.search(cluster.name, data, anns_field=field, **options)[0]

    def search_rest(field: str, group: str, size: int, index: int) -> Any:
        data = [vectors[index] if field == "vector" else texts[index]]
        options = {"groupingField": group, "groupSize": size} if group else {}
        return call_rest(
            "search", {"data": data, "annsField": field, "limit": 10, **options}
        )

    def search_hybrid_grpc(index: int) -> Any:
        dense = AnnSearchRequest([vectors[index]], "vector", {}, 10)
        sparse = AnnSearchRequest([texts[index]], "terms", {}, 10)
        return client.hybrid_search(cluster.name, [dense, sparse], RRFRanker())

    def search_hybrid_rest(index: int) -> Any:
        dense = {"data": [vectors[index]], "annsField": "vector", "limit": 10}
        sparse = {"data": [texts[index]], "annsField": "terms", "limit": 10}
        body = {"search": [dense, sparse], "rerank": {"strategy": "rrf"}, "limit": 10}
        return call_rest("hybrid_search", body)

    shapes = {"plain": ("vector", "", 1), "BM25": ("terms", "", 1)}
    for group in ("parent", "seller", "category"):
        shapes |= {f"{group} of {size}": ("vector", group, size) for size in (1, 3)}
    cases: dict[str, Callable[[int], Any]] = {
        "gRPC hybrid": search_hybrid_grpc,
        "REST hybrid": search_hybrid_rest,
    }
    for name, shape in shapes.items():
        cases[f"gRPC {name}"] = partial(search_grpc, *shape)
        cases[f"REST {name}"] = partial(search_rest, *shape)
    cases = {name: cases[name] for name in sorted(cases) if re.search(pattern, name)}
    results: dict[str, list[tuple[float, float]]] = {name: [] for name in cases}
    # The first round is omitted: the nodes build the indexes of the group fields in it.
    for _ in range(4):
        for name, search in cases.items():
            start_seconds, latencies = cluster.read_cpu_seconds(("proxy", "query")), []
            for index in range(QUERY_COUNT):
                start_time = time.perf_counter()
                search(index)
                latencies.append(time.perf_counter() - start_time)
            cpu_seconds = cluster.read_cpu_seconds(("proxy", "query")) - start_seconds
            results[name].append(
                (cpu_seconds / QUERY_COUNT, statistics.median(latencies))
            )
    for name, rounds in results.items():
        cpu_text = ", ".join(
            f"{cpu_seconds * 1e3:.2f}" for cpu_seconds, _ in rounds[1:]
        )
        latency_text = ", ".join(f"{latency * 1e3:.1f}" for _, latency in rounds[1:])
        print(f"{name}: CPU ms {cpu_text}; median ms {latency_text}", flush=True)
    for name, shape in shapes.items():
        if f"gRPC {name}" in cases and shape[0] == "vector":
            found_count = expected_count = 0
            for index in range(RECALL_QUERY_COUNT):
                expected = {hit["id"] for hit in search_grpc(*shape, index, exact=True)}
                found_count += len(
                    expected & {hit["id"] for hit in search_grpc(*shape, index)}
                )
                expected_count += len(expected)
            print(f"{name}: recall {found_count / expected_count:.3f}", flush=True)


def run_callers(
    cluster: Cluster, protocol: str, keys: str, caller_count: int
) -> list[float]:
    """Returns the latency of each call that has ended within UPSERT_SECONDS."""
    client = cluster.create_client()
    client.upsert(cluster.name, [{"id": 0, "price": os.getpid()}], partial_update=True)
    deadline = time.time() + UPSERT_SECONDS

    def run_caller(_: int) -> list[float]:
        generator, call_rest, latencies = (
            np.random.default_rng(),
            cluster.create_rest_caller(),
            [],
        )
        while (start_time := time.time()) < deadline:
            ranks = generator.integers(0, cluster.row_count, 4 * CALL_ROWS)
            if keys == "Zipf":
                ranks = draw_zipf(generator, 1.1, cluster.row_count, 4 * CALL_ROWS)
            distinct_keys = list(
                dict.fromkeys((ranks * 7919 % cluster.row_count).tolist())
            )
            price = int(generator.integers(1 << 40))
            rows = [{"id": key, "price": price} for key in distinct_keys[:CALL_ROWS]]
            if protocol == "gRPC":
                client.upsert(cluster.name, rows, partial_update=True)
            else:
                call_rest("upsert", {"data": rows, "partialUpdate": True})
            if time.time() < deadline:
                latencies.append(time.time() - start_time)
        return latencies

    with ThreadPoolExecutor(caller_count) as pool:
        return [
            latency
            for part in pool.map(run_caller, range(caller_count))
            for latency in part
        ]


def time_upserts(cluster: Cluster, caller_count: str, pattern: str = "") -> None:
    for protocol in ("gRPC", "REST"):
        for keys in ("uniform", "Zipf"):
            if not re.search(pattern, f"{protocol} {keys}"):
                continue
            arguments = (cluster, protocol, keys, int(caller_count) // PROCESS_COUNT)
            with multiprocessing.Pool(PROCESS_COUNT) as pool:
                latencies = np.concatenate(
                    pool.starmap(run_callers, [arguments] * PROCESS_COUNT)
                )
            p50_ms, p99_ms = np.percentile(latencies, [50, 99]) * 1e3
            rate = len(latencies) * CALL_ROWS / UPSERT_SECONDS
            print(
                f"{protocol} {keys}: {rate:.0f} rows/s, p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms"
            )


if __name__ == "__main__":
    commands: dict[str, Callable[..., None]] = {
        "load": load_rows,
        "search": time_searches,
        "upsert": time_upserts,
    }
    commands[sys.argv[1]](Cluster(sys.argv[2], int(sys.argv[3])), *sys.argv[4:])
