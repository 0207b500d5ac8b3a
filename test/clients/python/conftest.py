"""Fixtures that run each client test against a cluster of each generation."""

import uuid
from collections.abc import Iterator

import pytest
from lifecycle import SPLIT_FLAGS
from local_cluster import LocalCluster, start_cluster
from pymilvus import MilvusClient


@pytest.fixture(scope="session", params=[1, 2], ids=["generation1", "generation2"])
def cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[LocalCluster]:
    with start_cluster(tmp_path_factory.mktemp("cluster"), request.param) as started:
        yield started


@pytest.fixture(scope="session")
def latest_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """A cluster of generation 3. A module that needs it overrides the fixture cluster."""
    with start_cluster(tmp_path_factory.mktemp("cluster"), 3, *SPLIT_FLAGS) as started:
        yield started


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[MilvusClient]:
    connected = MilvusClient(cluster.get_uri(), timeout=60)
    yield connected
    connected.close()


@pytest.fixture
def name(client: MilvusClient) -> Iterator[str]:
    """An unused collection name. The collection is dropped after the test."""
    collection_name = f"test_{uuid.uuid4().hex}"
    yield collection_name
    client.drop_collection(collection_name)
