"""A log's lost chunks are restored from their copies."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.fs
import pytest
from local_cluster import BIN_DIRECTORY, LocalCluster, start_cluster
from pymilvus import MilvusClient

pytestmark = pytest.mark.pymilvus

WRITE_COUNT = 12
# An owner stores the log's end every 2 s.
STORED_END_DELAY_SECONDS = 3
TIMEOUT_SECONDS = 60


def delete_last_chunks(cluster: LocalCluster, chunk_count: int) -> None:
    store = cluster.read_state()["object_store"]
    bucket = pyarrow.fs.S3FileSystem(
        endpoint_override=store["endpoint"],
        access_key=store["access_key"],
        secret_key=store["secret_key"],
        region="us-east-1",
    )
    chunks = bucket.get_file_info(pyarrow.fs.FileSelector(f"{store['bucket']}/logs/0"))
    for path in sorted(chunk.path for chunk in chunks if chunk.is_file)[-chunk_count:]:
        bucket.delete_file(path)


def wait_for_repair_plan(cluster: LocalCluster) -> str:
    command = [str(BIN_DIRECTORY / "seguectl"), "repair", f"--dir={cluster.directory}"]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if "logs/0/" in result.stdout:
            return result.stdout
        assert time.monotonic() < deadline, result.stdout + result.stderr
        time.sleep(0.5)


def test_repair_restores_every_write_of_the_lost_chunks(tmp_path: Path) -> None:
    flags = ["--log-count=1", "--server-flag=coordinator:--flush-interval=1h"]
    with start_cluster(tmp_path, 2, *flags) as cluster:
        client = MilvusClient(cluster.get_uri(), timeout=TIMEOUT_SECONDS)
        client.create_collection("items", dimension=2)
        for key in range(WRITE_COUNT):
            client.insert("items", [{"id": key, "vector": [key, 1], "label": 0}])
        client.upsert("items", [{"id": 1, "vector": [1, 1], "label": 1}])
        client.delete("items", ids=[0])
        time.sleep(STORED_END_DELAY_SECONDS)

        # Owners and replicas have the chunks in memory.
        node_ids = [
            node["id"]
            for node in cluster.read_state()["nodes"]
            if node["role"] in ("stream", "query")
        ]
        for node_id in node_ids:
            cluster.run_command("segue-dev", "node", "kill", node_id, "--wipe")
        delete_last_chunks(cluster, 8)
        with ThreadPoolExecutor(len(node_ids)) as executor:
            restarts = [
                executor.submit(
                    cluster.run_command, "segue-dev", "node", "restart", node_id
                )
                for node_id in node_ids
            ]
            assert "rows are saved from its copy" in wait_for_repair_plan(cluster)
            cluster.run_command("seguectl", "repair", "--yes")
            for restart in restarts:
                restart.result()

        client.insert("items", [{"id": WRITE_COUNT, "vector": [1, 2], "label": 0}])
        rows = client.query(
            "items", "id >= 0", output_fields=["label"], consistency_level="Strong"
        )
        assert sorted((row["id"], row["label"]) for row in rows) == [
            (key, int(key == 1)) for key in range(1, WRITE_COUNT + 1)
        ]
        client.close()
