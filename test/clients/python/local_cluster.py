"""Starts a local Segue cluster with the binaries in bin/, or in SEGUE_BIN_DIR if that is set."""

import json
import os
import random
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

BIN_DIRECTORY = Path(os.environ.get("SEGUE_BIN_DIR", Path(__file__).parents[3] / "bin"))
PORT_COUNT = 120
# The Go tests and test/knownbugs use lower ports.
BASE_PORTS = range(30000, 32500, PORT_COUNT)
COMMAND_TIMEOUT_SECONDS = 300


def find_base_port() -> int:
    """Returns the first of PORT_COUNT free loopback ports, below the ephemeral range."""
    for base_port in random.sample(BASE_PORTS, k=len(BASE_PORTS)):
        with ExitStack() as sockets:
            try:
                for port in range(base_port, base_port + PORT_COUNT):
                    sockets.enter_context(socket.socket()).bind(("127.0.0.1", port))
            except OSError:
                continue
            return base_port
    raise RuntimeError(f"no range of {PORT_COUNT} free ports starts in {BASE_PORTS}")


class LocalCluster:
    """The cluster whose state is in one directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def run_command(self, binary: str, *arguments: str) -> str:
        """Runs segue-dev or seguectl on the cluster, and returns its standard output."""
        command = [
            str(BIN_DIRECTORY / binary),
            *arguments,
            "--dir",
            str(self.directory),
        ]
        result = subprocess.run(
            command,
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
            check=False,
        )
        assert result.returncode == 0, (
            f"{command} failed:\n{result.stdout}{result.stderr}"
        )
        return result.stdout

    def read_state(self) -> dict[str, Any]:
        return json.loads((self.directory / "cluster.json").read_text())

    def get_status(self) -> dict[str, Any]:
        return json.loads(self.run_command("seguectl", "status", "--json"))

    def get_uri(self) -> str:
        return f"http://{self.read_state()['endpoint']}"


@contextmanager
def start_cluster(
    directory: Path, generation: int, *flags: str
) -> Iterator[LocalCluster]:
    """Starts a cluster with two replicas of each shard, and stops it on exit."""
    cluster = LocalCluster(directory)
    cluster.run_command(
        "segue-dev",
        "up",
        f"--generation={generation}",
        "--query-nodes=3",
        "--data-nodes=2",
        "--replicas=2",
        f"--base-port={find_base_port()}",
        *flags,
    )
    try:
        yield cluster
    finally:
        cluster.run_command("segue-dev", "down")
