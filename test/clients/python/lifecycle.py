"""Checks a collection against a model across flushes, splits, compaction, conversion, snapshots, exports and a backup."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import COMMAND_TIMEOUT_SECONDS, LocalCluster, start_cluster
from pymilvus import MilvusClient

# Compares the reads of a collection with the model.
ReadCheck = Callable[[MilvusClient, str], None]
# The flags that check_across_rewrites needs.
SPLIT_FLAGS = [
    "--server-flag=coordinator:--split-rows=700",
    "--server-flag=coordinator:--min-training-rows=1000",
]


def check_across_conversion(
    cluster: LocalCluster,
    client: MilvusClient,
    name: str,
    write_rows: Callable[[int], None],
    check_reads: ReadCheck,
) -> None:
    """Upgrades a cluster of generation 1 to generation 3. The collection must have rows."""
    client.flush(name)
    cluster.run_command("seguectl", "conversion", "pause")
    upgrade = ("upgrade", "--older=1", "--newer=3")
    cluster.run_command("segue-dev", *upgrade, "--until=finalized")
    write_rows(200)
    check_reads(client, name)
    assert cluster.get_status()["segments"].get("1", 0) > 0
    cluster.run_command("seguectl", "conversion", "resume")
    cluster.run_command("segue-dev", *upgrade, "--until=converted")
    assert cluster.get_status()["segments"].get("1", 0) == 0
    check_reads(client, name)


def check_across_rewrites(
    client: MilvusClient,
    name: str,
    write_rows: Callable[[int], None],
    check_reads: ReadCheck,
) -> None:
    """Needs a cluster with SPLIT_FLAGS, and a collection of three shards."""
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
    with restore_backup(cluster, name, directory) as restored:
        check_reads(MilvusClient(restored.get_uri(), db_name=database), name)


@contextmanager
def restore_backup(
    cluster: LocalCluster, name: str, directory: Path, *flags: str
) -> Iterator[LocalCluster]:
    """Yields a new cluster with a backup of cluster."""
    location = f"--location=file://{directory}/backups"
    cluster.run_command("seguectl", "backup", "create", name, location)
    with start_cluster(
        directory / "restored", 3, "--services-only", *flags
    ) as restored:
        restored.run_command("seguectl", "backup", "restore", name, location)
        restored.run_command("seguectl", "check", "--strict")
        restored.run_command("segue-dev", "up")
        yield restored
