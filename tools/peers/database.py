"""Closed-loop measurement of a database server, from client processes on other cores."""
# mypy: disable-error-code="import-not-found, import-untyped"

import contextlib
import multiprocessing
import os
import socket
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np
import psutil
from peer import TOP_K, Cores, Dataset, Keys, Parameters, Peer, Vectors

WRITE_RATE = 1900
WRITE_BATCH_ROWS = 50
# The client processes get this long to start, and then search unmeasured for WARMUP_SECONDS.
STARTUP_SECONDS = 1.5
WARMUP_SECONDS = 0.5


class Endpoint(ABC):
    """A picklable address of a server."""

    @abstractmethod
    def connect_searcher(
        self, queries: Vectors, parameters: Parameters
    ) -> Callable[[int], Sequence[int]]:
        """Return a function, for one thread, from a query's index to the keys of its result."""

    @abstractmethod
    def insert_rows(self, first_key: int, rows: Vectors) -> None:
        """Return when the rows are acknowledged."""


def find_free_port() -> int:
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return int(listener.getsockname()[1])


def wait_until(
    is_done: Callable[[], bool], description: str, timeout_seconds: float = 3600
) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} took more than {timeout_seconds} s")
        time.sleep(0.2)


def pin_processes(processes: Iterable[psutil.Process], cores: Sequence[int]) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            for thread in process.threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)


def run_clients(
    endpoint: Endpoint,
    queries: Vectors,
    parameters: Parameters,
    client_count: int,
    period: tuple[float, float],
) -> list[float]:
    """Return the latencies of the searches that finish within period, in time.time() seconds."""

    def run_client(own_queries: Vectors) -> list[float]:
        search, latencies, query_index = (
            endpoint.connect_searcher(own_queries, parameters),
            [],
            0,
        )
        while (sent := time.time()) < period[1]:
            search(query_index % len(own_queries))
            query_index += 1
            if period[0] <= (received := time.time()) < period[1]:
                latencies.append(received - sent)
        return latencies

    with ThreadPoolExecutor(client_count) as threads:
        return [
            latency
            for part in threads.map(run_client, np.array_split(queries, client_count))
            for latency in part
        ]


class Database(Peer):
    endpoint: Endpoint
    # clients_per_core closed-loop clients per server core saturate the server.
    clients_per_core = 16

    def __init__(self, cores: Cores) -> None:
        self.cores, self.empty_bytes, self.next_key = cores, 0, 0

    @abstractmethod
    def start_server(self, dimension: int) -> None:
        """Start the server, set endpoint, and create an empty collection."""

    @abstractmethod
    def index_rows(self, rows: Vectors) -> None:
        """Return when the rows are loaded and indexed."""

    @abstractmethod
    def list_processes(self) -> list[psutil.Process]:
        """Return the processes whose CPU time and memory count."""

    def list_support_processes(self) -> list[psutil.Process]:
        """Return the processes that stand in for a load balancer or an object store."""
        return []

    def load_rows(self, rows: Vectors) -> float:
        self.start_server(rows.shape[1])
        self.empty_bytes, start = self.measure_memory_bytes(), time.perf_counter()
        self.index_rows(rows)
        seconds, self.next_key = time.perf_counter() - start, len(rows)
        pin_processes(
            self.list_processes() + self.list_support_processes(),
            self.cores.client_cores,
        )
        return seconds

    def measure_memory_bytes(self) -> int:
        return (
            sum(
                int(process.memory_full_info().pss) for process in self.list_processes()
            )
            - self.empty_bytes
        )

    def read_cpu_seconds(self) -> float:
        total = 0.0
        for process in self.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                total += sum(process.cpu_times()[:4])
        return total

    def find_neighbors(self, queries: Vectors, parameters: Parameters) -> Keys:
        def search_part(part: Vectors) -> list[list[int]]:
            search = self.endpoint.connect_searcher(part, parameters)
            return [
                [*search(index), *[-1] * TOP_K][:TOP_K] for index in range(len(part))
            ]

        with ThreadPoolExecutor(8) as threads:
            return np.array(
                [
                    keys
                    for part in threads.map(search_part, np.array_split(queries, 8))
                    for keys in part
                ]
            )

    def run_closed_loop(
        self,
        queries: Vectors,
        parameters: Parameters,
        seconds: float,
        client_count: int,
    ) -> dict[str, float]:
        process_count = min(len(self.cores.client_cores), client_count)
        start = time.time() + STARTUP_SECONDS + WARMUP_SECONDS
        pin_processes(self.list_processes(), self.cores.server_cores)
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(
            process_count, context, os.sched_setaffinity, (0, self.cores.client_cores)
        ) as pool:
            clients = [
                pool.submit(
                    run_clients,
                    self.endpoint,
                    part,
                    parameters,
                    client_count // process_count,
                    (start, start + seconds),
                )
                for part in np.array_split(queries, process_count)
            ]
            time.sleep(max(start - time.time(), 0))
            cpu_seconds = -self.read_cpu_seconds()
            time.sleep(seconds)
            cpu_seconds += self.read_cpu_seconds()
            latencies = [latency for client in clients for latency in client.result()]
        pin_processes(self.list_processes(), self.cores.client_cores)
        return {
            "cpu_us": 1e6 * cpu_seconds / len(latencies),
            "rate": len(latencies) / seconds,
            "p99_ms": 1e3 * float(np.percentile(latencies, 99)),
        }

    def saturate_server(
        self, queries: Vectors, parameters: Parameters, seconds: float
    ) -> dict[str, float]:
        return self.run_closed_loop(
            queries,
            parameters,
            seconds,
            self.clients_per_core * len(self.cores.server_cores),
        )

    def measure_searches(
        self, queries: Vectors, parameters: Parameters, seconds: float
    ) -> dict[str, float]:
        single = self.run_closed_loop(queries, parameters, seconds / 2, 1)
        return self.saturate_server(queries, parameters, seconds) | {
            "single_cpu_us": single["cpu_us"],
            "single_p99_ms": single["p99_ms"],
        }

    def measure_under_writes(
        self, dataset: Dataset, parameters: Parameters, seconds: float
    ) -> dict[str, float]:
        """Offer WRITE_RATE new rows per second, each the midpoint of two rows, while the server is saturated."""
        random, futures = np.random.default_rng(self.next_key), []
        with ThreadPoolExecutor(1) as searcher, ThreadPoolExecutor(8) as writers:
            searches, start = (
                searcher.submit(
                    self.saturate_server, dataset.queries, parameters, seconds
                ),
                time.time(),
            )
            while not searches.done():
                rows = dataset.rows[
                    random.integers(len(dataset.rows), size=(2, WRITE_BATCH_ROWS))
                ].mean(axis=0)
                futures.append(
                    writers.submit(self.endpoint.insert_rows, self.next_key, rows)
                )
                self.next_key += WRITE_BATCH_ROWS
                time.sleep(
                    max(
                        start
                        + len(futures) * WRITE_BATCH_ROWS / WRITE_RATE
                        - time.time(),
                        0,
                    )
                )
            write_rate = (
                WRITE_BATCH_ROWS
                * sum(future.done() and not future.exception() for future in futures)
                / (time.time() - start)
            )
            writers.shutdown(cancel_futures=True)
        return {
            f"writing_{name}": value for name, value in searches.result().items()
        } | {"written_rows_per_second": write_rate}
