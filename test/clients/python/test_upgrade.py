"""Keeps the unmodified SDKs working through an upgrade, a rollback and a second upgrade."""

import io
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import duckdb
import numpy as np
import pyarrow.fs
import pyarrow.parquet
import pytest
from local_cluster import BIN_DIRECTORY, LocalCluster, start_cluster
from programs import COMMANDS, run_program
from pymilvus import MilvusClient
from test_iterators import create_tied_rows, list_keys, read_pages, sort_by_squared_norm

pytestmark = pytest.mark.pymilvus

COLLECTION = "products"
DIMENSION = 16
REFUSED_EXIT_STATUS = 78


class Workload:
    """Writes rows and compares every read with a model of the acknowledged writes."""

    def __init__(self, client: MilvusClient) -> None:
        self.client = client
        self.random = np.random.default_rng(1)
        self.vectors: dict[int, np.ndarray] = {}
        self.next_key = 0
        self.step_finished = threading.Event()
        self.stop_requested = threading.Event()

    def insert_rows(self, row_count: int) -> None:
        vectors = self.random.normal(size=(row_count, DIMENSION)).astype(np.float32)
        rows = dict(enumerate(vectors, start=self.next_key))
        self.client.insert(
            COLLECTION, [{"id": key, "vector": rows[key]} for key in rows]
        )
        self.vectors |= rows
        self.next_key += row_count

    def run_step(self) -> None:
        self.insert_rows(20)
        live_key, *deleted_keys = self.random.choice(
            list(self.vectors), 6, replace=False
        ).tolist()
        self.client.delete(COLLECTION, ids=deleted_keys)
        for key in deleted_keys:
            del self.vectors[key]

        vector = self.vectors[live_key]
        rows = self.client.get(COLLECTION, [live_key, *deleted_keys])
        assert list(rows) == [{"id": live_key, "vector": vector.tolist()}]
        counts = self.client.query(COLLECTION, output_fields=["count(*)"])
        assert counts[0]["count(*)"] == len(self.vectors)
        keys = [
            hit["id"] for hit in self.client.search(COLLECTION, [vector], limit=10)[0]
        ]
        assert keys[0] == live_key
        assert len(self.vectors.keys() & keys) == 10

    def run_until_stopped(self) -> None:
        try:
            while not self.stop_requested.is_set():
                self.run_step()
                self.step_finished.set()
        finally:
            self.step_finished.set()


def read_parquet_segments(cluster: LocalCluster) -> list[bytes]:
    store = cluster.read_state()["object_store"]
    filesystem = pyarrow.fs.S3FileSystem(
        endpoint_override=store["endpoint"],
        access_key=store["access_key"],
        secret_key=store["secret_key"],
        region="us-east-1",
        scheme="http",
    )
    selector = pyarrow.fs.FileSelector(f"{store['bucket']}/collections", recursive=True)
    segments = []
    for info in filesystem.get_file_info(selector):
        if info.path.endswith(".parquet"):
            try:
                with filesystem.open_input_stream(info.path) as stream:
                    segments.append(stream.read())
            except FileNotFoundError:
                continue  # Garbage collection deleted a retired segment after the listing.
    return segments


def check_parquet_segments(
    cluster: LocalCluster, vectors: dict[int, np.ndarray], path: Path
) -> None:
    """Checks that pyarrow and DuckDB find every live row in the v2 segments."""
    stored: set[tuple[int, ...]] = set()
    for segment in read_parquet_segments(cluster):
        table = pyarrow.parquet.read_table(io.BytesIO(segment))
        keys, values = table["id"].to_pylist(), table["vector"].to_pylist()
        path.write_bytes(segment)
        rows = duckdb.execute(
            "SELECT id, vector FROM read_parquet(?)", [str(path)]
        ).fetchall()
        assert rows == list(zip(keys, values, strict=True))
        stored |= {(key, *vector) for key, vector in rows}
    for key, vector in vectors.items():
        assert (key, *vector.tolist()) in stored


def check_old_binary_is_refused(
    cluster: LocalCluster, commands: dict[str, list[str]]
) -> None:
    """Runs the generation-1 command line of each role after the cluster has committed."""
    assert commands.keys() == {"proxy", "coordinator", "query", "data", "index"}
    for role, command in commands.items():
        arguments = [
            str(BIN_DIRECTORY / "segue-gen1"),
            *command[1:],
            f"--id=old-{role}",
        ]
        arguments += ["--listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"]
        arguments += [f"--cache-dir={cluster.directory / f'old-{role}'}"]
        result = subprocess.run(
            arguments, capture_output=True, text=True, timeout=60, check=False
        )
        assert result.returncode == REFUSED_EXIT_STATUS, result.stderr
        assert "generation 1" in result.stderr
        assert "generation 2" in result.stderr


# By default, each restart of a query node waits a minute for the iterators that the
# programs close before their end. With 200ms, paused iterators get no such protection.
@pytest.mark.parametrize(
    "iterator_pause", ["200ms", pytest.param(None, marks=pytest.mark.slow)]
)
def test_client_works_through_upgrade_rollback_and_conversion(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, iterator_pause: str | None
) -> None:
    if iterator_pause:
        monkeypatch.setenv("SEGUE_ITERATOR_PAUSE", iterator_pause)
    with start_cluster(tmp_path / "cluster", generation=1) as cluster:
        old_commands = {
            node["role"]: node["command"] for node in cluster.read_state()["nodes"]
        }
        client = MilvusClient(cluster.get_uri(), timeout=60)
        client.create_collection(
            COLLECTION,
            DIMENSION,
            metric_type="L2",
            num_shards=2,
            consistency_level="Strong",
        )
        workload = Workload(client)
        workload.insert_rows(5000)
        client.flush(COLLECTION)
        assert cluster.get_status()["segments"].get("1", 0) > 0
        # These iterators read some pages in every stage.
        tied_vectors = create_tied_rows(client, "tied", "L2")
        query = client.query_iterator("tied", batch_size=500)
        search = client.search_iterator("tied", [[0.0] * DIMENSION], batch_size=500)
        rows, hits = read_pages(query, 3), read_pages(search, 3)

        stages = [
            (["upgrade", "--until=restarted"], 2, True),
            (["rollback"], 1, True),
            (["upgrade", "--until=restarted"], 2, True),
            (["upgrade", "--until=finalized"], 2, False),
            (["upgrade", "--until=converted"], 2, False),
        ]
        with ThreadPoolExecutor(max_workers=1) as executor, ExitStack() as stack:
            programs = [
                stack.enter_context(run_program(language, cluster, tmp_path))
                for language in COMMANDS
            ]
            running = executor.submit(workload.run_until_stopped)
            try:
                for arguments, expected_generation, expected_rollback_allowed in stages:
                    cluster.run_command("segue-dev", *arguments)
                    # The second of two steps has run wholly in the new stage.
                    for _ in range(2):
                        workload.step_finished.clear()
                        if running.done():
                            running.result()
                        assert workload.step_finished.wait(timeout=60)
                    for program in programs:
                        program.wait_for_steps(2)
                    rows += read_pages(query, 3)
                    hits += read_pages(search, 3)
                    status = cluster.get_status()
                    assert {node["generation"] for node in status["nodes"]} == {
                        expected_generation
                    }
                    assert status["rollback_allowed"] == expected_rollback_allowed
            finally:
                workload.stop_requested.set()
            running.result()

        assert list_keys(rows + read_pages(query)) == list(range(len(tied_vectors)))
        assert list_keys(hits + read_pages(search)) == sort_by_squared_norm(
            tied_vectors
        )
        client.flush(COLLECTION)
        status = cluster.get_status()
        assert status["gate"] == "committed"
        assert status["segments"].get("1", 0) == 0
        check_parquet_segments(cluster, workload.vectors, tmp_path / "segment.parquet")
        check_old_binary_is_refused(cluster, old_commands)
        workload.run_step()
        client.close()
