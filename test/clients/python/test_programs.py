"""Checks the Go client and the Node SDK."""

import json
import subprocess
from pathlib import Path

import pytest
from local_cluster import LocalCluster
from programs import COMMANDS, TIMEOUT_SECONDS, run_program
from pymilvus import MilvusClient


@pytest.mark.parametrize("language", COMMANDS)
def test_sdk_agrees_with_its_model(
    cluster: LocalCluster, language: str, tmp_path: Path
) -> None:
    with run_program(language, cluster, tmp_path) as program:
        program.wait_for_steps(3)


def test_node_http_client_gets_the_hits_of_each_query_vector(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    client.create_collection(name, 2, metric_type="L2", consistency_level="Strong")
    client.insert(name, [{"id": key, "vector": [key, 0]} for key in range(10)])
    request = {
        "collectionName": name,
        "data": [[7.1, 0], [0, 0]],
        "limit": 10,
        "searchParams": {"params": {"radius": 1.5}},
    }
    output = subprocess.check_output(
        [
            "node",
            Path(__file__).parents[1] / "node" / "http_search.js",
            cluster.get_uri(),
            json.dumps(request),
        ],
        timeout=TIMEOUT_SECONDS,
    )
    assert json.loads(output) == [[7, 8, 6], [0, 1]]
