"""Checks a collection against a model across flushes, splits, compaction, snapshots, exports and a backup."""

import time
from collections.abc import Callable
from pathlib import Path

from local_cluster import COMMAND_TIMEOUT_SECONDS, LocalCluster, start_cluster
from pymilvus import MilvusClient

# Compares the reads of a collection with the model.
ReadCheck = Callable[[MilvusClient, str], None]


def check_across_rewrites(
    client: MilvusClient,
    name: str,
    write_rows: Callable[[int], None],
    check_reads: ReadCheck,
) -> None:
    """Needs the fixture latest_cluster, and a collection of three shards."""
    for row_count in (2500, 600):
        write_rows(row_count)
        check_reads(client, name)
        client.flush(name)
    # The children of a split share their parent's segments, whose rows must count once.
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while client.describe_collection(name)["num_shards"] == 3:
        assert time.monotonic() < deadline, "no shard has split"
        time.sleep(0.1)
    check_reads(client, name)
    client.compact(name)
    write_rows(200)
    check_reads(client, name)


def check_across_copies(
    cluster: LocalCluster,
    name: str,
    directory: Path,
    check_reads: ReadCheck,
    database: str = "default",
) -> None:
    prefix = "" if database == "default" else f"{database}."
    client = MilvusClient(cluster.get_uri(), db_name=database)
    source = f"--collection={prefix}{name}"
    cluster.run_command("seguectl", "snapshot", "create", name, source)
    copies = [f"{name}_restored", f"{name}_parquet", f"{name}_jsonl"]
    restore = ("snapshot", "restore", name, f"--to={prefix}{copies[0]}")
    cluster.run_command("seguectl", *restore)
    cluster.run_command("seguectl", "snapshot", "drop", name)
    for suffix in ("parquet", "jsonl"):
        path = str(directory / f"rows.{suffix}")
        target = f"--collection={prefix}{name}_{suffix}"
        cluster.run_command("seguectl", "export", path, source)
        cluster.run_command("seguectl", "import", path, target, "--create")
    for copy in copies:
        check_reads(client, copy)
        client.drop_collection(copy)

    location = f"--location=file://{directory}/backups"
    cluster.run_command("seguectl", "backup", "create", name, location)
    with start_cluster(directory / "restored", 3, "--services-only") as restored:
        restored.run_command("seguectl", "backup", "restore", name, location)
        restored.run_command("seguectl", "check", "--strict")
        restored.run_command("segue-dev", "up")
        check_reads(MilvusClient(restored.get_uri(), db_name=database), name)
