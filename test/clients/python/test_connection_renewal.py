"""Runs the Node SDK through the proxy's renewal of a busy connection."""

import subprocess
from pathlib import Path

import pytest
from local_cluster import LocalCluster
from pymilvus import MilvusClient


@pytest.mark.parametrize("script", ["insert_through_renewal.js", "equal_inserts.js"])
def test_renewal_drops_no_call_of_the_node_sdk(
    cluster: LocalCluster, client: MilvusClient, name: str, script: str
) -> None:
    client.create_collection(name, dimension=2, auto_id=True)
    program = Path(__file__).parents[1] / "node" / script
    output = subprocess.check_output(
        ["node", program, cluster.read_state()["endpoint"], name], timeout=180
    )
    rows = client.query(name, "", ["count(*)"], consistency_level="Strong")
    assert rows[0]["count(*)"] == int(output)
