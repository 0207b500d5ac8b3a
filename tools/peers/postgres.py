"""PostgreSQL with pgvector's HNSW index on half-precision vectors, which is its fastest."""
# mypy: disable-error-code="import-not-found, import-untyped"

import functools
import os
import shutil
import struct
import subprocess
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil
import psycopg
from database import Database, Endpoint, find_free_port
from peer import TOP_K, Cores, Parameters, Vectors

SEARCH_WIDTHS = sorted({round(10 * 1.1**step) for step in range(40)})


def encode_halfvec(vector: Vectors) -> bytes:
    return struct.pack(">HH", len(vector), 0) + vector.astype(">f2").tobytes()


@dataclass(frozen=True)
class PostgresEndpoint(Endpoint):
    port: int

    def connect_server(self) -> Any:
        return psycopg.connect(
            host="127.0.0.1",
            port=self.port,
            user="peers",
            dbname="postgres",
            autocommit=True,
        )

    def connect_searcher(
        self, queries: Vectors, parameters: Parameters
    ) -> Callable[[int], Sequence[int]]:
        connection, encoded = (
            self.connect_server(),
            [encode_halfvec(query) for query in queries],
        )
        connection.execute(f"SET hnsw.ef_search = {parameters['ef_search']}")
        connection.pgconn.prepare(
            b"search",
            f"SELECT id FROM peers ORDER BY vector <-> $1::halfvec LIMIT {TOP_K}".encode(),
        )

        def search_rows(index: int) -> list[int]:
            result = connection.pgconn.exec_prepared(b"search", [encoded[index]], [1])
            if result.error_message:
                raise RuntimeError(result.error_message.decode())
            return [int(result.get_value(row, 0)) for row in range(result.ntuples)]

        return search_rows

    def insert_rows(self, first_key: int, rows: Vectors) -> None:
        with (
            get_writer(self, threading.get_ident())
            .cursor()
            .copy("COPY peers FROM STDIN (FORMAT BINARY)") as copy
        ):
            copy.set_types(["int8", "bytea"])
            for key, row in enumerate(rows, first_key):
                copy.write_row((key, encode_halfvec(row)))


@functools.cache
def get_writer(endpoint: PostgresEndpoint, thread_id: int) -> Any:
    """Return the connection of thread_id."""
    return endpoint.connect_server()


class Postgres(Database):
    name = "pgvector HNSW halfvec"
    endpoint: PostgresEndpoint
    clients_per_core = 3

    def __init__(self, cores: Cores, directory: Path, bin_directory: Path) -> None:
        super().__init__(cores)
        self.directory, self.bin_directory = directory, bin_directory
        # PostgreSQL does not run as root.
        self.user = "nobody" if os.geteuid() == 0 else None

    def run_tool(self, name: str, *arguments: str) -> None:
        command = [
            str(self.bin_directory / name),
            "-D",
            str(self.directory),
            *arguments,
        ]
        subprocess.run(
            command,
            check=True,
            stdout=subprocess.DEVNULL,
            user=self.user,
            cwd=self.directory,
        )

    def start_server(self, dimension: int) -> None:
        self.endpoint, worker_count = (
            PostgresEndpoint(find_free_port()),
            len(os.sched_getaffinity(0)),
        )
        self.directory.mkdir()
        if self.user:
            shutil.chown(self.directory, self.user)
        self.run_tool("initdb", "--username=peers", "--auth=trust", "--no-sync")
        settings = {
            "port": self.endpoint.port, "listen_addresses": "127.0.0.1", "unix_socket_directories": "''", "jit": "off",
            "shared_buffers": "2GB", "maintenance_work_mem": "2GB", "max_wal_size": "8GB", "plan_cache_mode": "force_generic_plan",
            "max_parallel_maintenance_workers": worker_count - 1, "enable_seqscan": "off",
        }  # fmt: skip
        options = " ".join(f"-c {name}={value}" for name, value in settings.items())
        self.run_tool(
            "pg_ctl", "start", "-l", str(self.directory / "server.log"), "-o", options
        )
        with self.endpoint.connect_server() as connection:
            connection.execute("CREATE EXTENSION vector")
            connection.execute(
                f"CREATE TABLE peers (id bigint, vector halfvec({dimension})) WITH (parallel_workers = {worker_count - 1})"
            )

    def index_rows(self, rows: Vectors) -> None:
        self.endpoint.insert_rows(0, rows)
        with self.endpoint.connect_server() as connection:
            connection.execute(
                "CREATE INDEX ON peers USING hnsw (vector halfvec_l2_ops) WITH (m = 16, ef_construction = 128)"
            )
            connection.execute("VACUUM ANALYZE peers")

    def list_parameter_series(self) -> list[list[Parameters]]:
        return [[{"ef_search": width} for width in SEARCH_WIDTHS]]

    def list_processes(self) -> list[psutil.Process]:
        server = psutil.Process(
            int((self.directory / "postmaster.pid").read_text().split()[0])
        )
        return [server, *server.children()]

    def measure_memory_bytes(self) -> int:
        """Return the size of the table and its index, since no process maps all the shared buffers."""
        with self.endpoint.connect_server() as connection:
            return int(
                connection.execute("SELECT pg_total_relation_size('peers')").fetchone()[
                    0
                ]
            )

    def close(self) -> None:
        if (self.directory / "postmaster.pid").exists():
            self.run_tool("pg_ctl", "stop", "--mode=immediate")
