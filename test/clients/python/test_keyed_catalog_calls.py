"""Checks the catalog calls of the add-ons behind a balancer that terminates HTTP/2."""

import subprocess
import sys
from collections import Counter
from collections.abc import Callable

import pytest
from grpc_balancer import start_balancer
from local_cluster import BIN_DIRECTORY, LocalCluster
from programs import TIMEOUT_SECONDS
from pymilvus import MilvusClient
from test_idempotency_keys import CLIENTS_DIRECTORY, JAVA_CLASS_PATH

COMMANDS = {
    "python": [sys.executable, f"{CLIENTS_DIRECTORY}/python/keyed_catalog_calls.py"],
    "go": [str(BIN_DIRECTORY / "go-client-test"), "keyed-catalog-calls"],
    "node": ["node", f"{CLIENTS_DIRECTORY}/node/keyed_catalog_calls.js"],
    "java": ["java", "-cp", JAVA_CLASS_PATH, "KeyedCatalogCalls"],
}
CATALOG_METHODS = ("CreateAlias", "DropAlias", "CreatePartition", "DropPartition")


@pytest.fixture
def cluster(latest_cluster: LocalCluster) -> LocalCluster:
    return latest_cluster


def run_catalog_calls(
    language: str, address: str, name: str
) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [*COMMANDS[language], address, name],
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
        check=False,
    )


@pytest.mark.parametrize(
    "language",
    [pytest.param("python", marks=pytest.mark.pymilvus), "go", "node", "java"],
)
def test_resent_catalog_call_has_its_key_and_keeps_a_refilled_partition(
    cluster: LocalCluster, client: MilvusClient, name: str, language: str
) -> None:
    client.create_collection(name, 2, consistency_level="Strong")
    attempt_counts: Counter[str] = Counter()
    keys: dict[str, list[str | None]] = {}

    def lose_first_response(method: str, forward: Callable[[], bytes]) -> bytes | None:
        attempt_counts[method] += 1
        response = forward()
        if method not in CATALOG_METHODS or attempt_counts[method] > 1:
            return response
        if method == "DropPartition":
            client.create_partition(name, "de")
            client.insert(name, [{"id": 1, "vector": [1, 2]}], partition_name="de")
        return None

    endpoint = cluster.read_state()["endpoint"]
    with start_balancer(endpoint, lose_first_response, keys) as address:
        result = run_catalog_calls(language, address, name)
    output = result.stdout + result.stderr
    assert attempt_counts["DropPartition"] == 2, output
    assert [row["id"] for row in client.query(name, limit=10)] == [1]
    assert "outcome unknown" in output
    for method in CATALOG_METHODS:
        first_key, second_key = keys[method]
        assert first_key is not None, method
        assert first_key == second_key, method
    assert len({keys[method][0] for method in CATALOG_METHODS}) == len(CATALOG_METHODS)


def test_java_add_on_throws_if_every_attempt_of_a_catalog_call_is_refused(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    client.create_collection(name, 2)

    def refuse_drop(method: str, forward: Callable[[], bytes]) -> bytes | None:
        return None if method == "DropPartition" else forward()

    with start_balancer(cluster.read_state()["endpoint"], refuse_drop) as address:
        result = run_catalog_calls("java", address, name)
    assert result.returncode == 1
    assert "outcome unknown: every attempt failed" in result.stderr
