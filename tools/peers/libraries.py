"""FAISS and ScaNN, which search on one thread of this process."""
# mypy: disable-error-code="import-not-found, import-untyped"

import os
import tempfile
import time
from abc import abstractmethod
from pathlib import Path

import faiss
import numpy as np
import scann
from peer import TOP_K, Keys, Parameters, Peer, Vectors

PROBE_COUNTS = sorted({round(4 * 1.1**step) for step in range(48)})
SINGLE_QUERY_COUNT = 2000


class Library(Peer):
    @abstractmethod
    def search_one(self, query: Vectors, parameters: Parameters) -> None:
        """Search with the parameters of the last find_neighbors call."""

    def measure_searches(
        self, queries: Vectors, parameters: Parameters, seconds: float
    ) -> dict[str, float]:
        start = time.process_time()
        self.find_neighbors(queries, parameters)
        batch_seconds = time.process_time() - start
        latencies, start = [], time.process_time()
        for query in queries[:SINGLE_QUERY_COUNT]:
            sent = time.perf_counter()
            self.search_one(query, parameters)
            latencies.append(time.perf_counter() - sent)
        return {
            "cpu_us": 1e6 * batch_seconds / len(queries),
            "single_cpu_us": 1e6 * (time.process_time() - start) / len(latencies),
            "single_p99_ms": 1e3 * float(np.percentile(latencies, 99)),
        }


class Faiss(Library):
    """IVF with 4-bit product codes (FastScan) and an exact rerank."""

    def __init__(self, factory: str) -> None:
        self.name, self.factory = f"FAISS {faiss.__version__} {factory}", factory
        options = faiss.get_compile_options()
        if not any(level in options for level in ("AVX2", "AVX512", "NEON")):
            raise RuntimeError(
                f"the FAISS build has no SIMD kernels: its options are {options!r}"
            )
        print(
            f"FAISS compile options: {options}; selected level: {faiss.SIMDConfig.get_level_name()}",
            flush=True,
        )

    def load_rows(self, rows: Vectors) -> float:
        start = time.perf_counter()
        faiss.omp_set_num_threads(len(os.sched_getaffinity(0)))
        self.index = faiss.index_factory(rows.shape[1], self.factory)
        self.index.train(rows[:: max(len(rows) // 250_000, 1)])
        self.index.add(rows)
        return time.perf_counter() - start

    def list_parameter_series(self) -> list[list[Parameters]]:
        return [
            [{"nprobe": count, "k_factor": factor} for count in PROBE_COUNTS]
            for factor in (3, 5, 8, 14)
        ]

    def find_neighbors(self, queries: Vectors, parameters: Parameters) -> Keys:
        faiss.omp_set_num_threads(1)
        lists = faiss.extract_index_ivf(self.index)
        lists.nprobe, self.index.k_factor = parameters["nprobe"], parameters["k_factor"]
        quantizer = faiss.downcast_index(lists.quantizer)
        if isinstance(quantizer, faiss.IndexRefine):
            quantizer.k_factor = 3
        return np.asarray(self.index.search(queries, TOP_K)[1], dtype=np.int64)

    def search_one(self, query: Vectors, parameters: Parameters) -> None:
        self.index.search(query[None], TOP_K)

    def measure_memory_bytes(self) -> int:
        return len(faiss.serialize_index(self.index))


class Scann(Library):
    """A tree with asymmetric hashing and an exact rerank."""

    name = "ScaNN"

    def load_rows(self, rows: Vectors) -> float:
        start = time.perf_counter()
        builder = scann.scann_ops_pybind.builder(rows, TOP_K, "squared_l2")
        builder.set_n_training_threads(len(os.sched_getaffinity(0)))
        builder.tree(
            num_leaves=2 * int(len(rows) ** 0.5),
            num_leaves_to_search=32,
            training_sample_size=250_000,
            quantize_centroids=True,
        )
        self.searcher = builder.score_ah(2).reorder(100).build()
        return time.perf_counter() - start

    def list_parameter_series(self) -> list[list[Parameters]]:
        return [
            [{"leaves": count, "reorder": depth} for count in PROBE_COUNTS]
            for depth in (30, 50, 80, 140)
        ]

    def find_neighbors(self, queries: Vectors, parameters: Parameters) -> Keys:
        keys, _ = self.searcher.search_batched(
            queries, TOP_K, parameters["reorder"], parameters["leaves"]
        )
        return np.asarray(keys, dtype=np.int64)

    def search_one(self, query: Vectors, parameters: Parameters) -> None:
        self.searcher.search(query, TOP_K, parameters["reorder"], parameters["leaves"])

    def measure_memory_bytes(self) -> int:
        with tempfile.TemporaryDirectory() as directory:
            self.searcher.serialize(directory)
            return sum(path.stat().st_size for path in Path(directory).iterdir())
