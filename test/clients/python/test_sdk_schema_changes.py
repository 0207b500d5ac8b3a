"""Checks added fields, partitions and TTL with the Go, Java and Node SDKs.

Each program has two clients. One caches the schema, and inserts rows with and without the field "tier" after the other has
added it. The program then fills two partitions, drops one, sets a TTL, and prints the partitions and a search of one.
"""

import json
import subprocess
import uuid

import pytest
from local_cluster import BIN_DIRECTORY, COMMAND_TIMEOUT_SECONDS, LocalCluster
from pymilvus import MilvusClient
from test_idempotency_keys import CLIENTS_DIRECTORY, JAVA_CLASS_PATH

COMMANDS = {
    "go": [str(BIN_DIRECTORY / "go-client-test"), "schema-changes"],
    "java": ["java", "-cp", JAVA_CLASS_PATH, "SchemaChanges"],
    "node": ["node", str(CLIENTS_DIRECTORY / "node" / "schema_changes.js")],
}


@pytest.mark.parametrize("is_dynamic", [True, False])
@pytest.mark.parametrize("language", COMMANDS)
def test_sdk(latest_cluster: LocalCluster, language: str, is_dynamic: bool) -> None:
    client, name = MilvusClient(latest_cluster.get_uri()), f"test_{uuid.uuid4().hex}"
    client.create_collection(
        name, 2, enable_dynamic_field=is_dynamic, consistency_level="Strong"
    )
    output = subprocess.check_output(
        [*COMMANDS[language], latest_cluster.read_state()["endpoint"], name],
        timeout=COMMAND_TIMEOUT_SECONDS,
    )
    # The Go SDK logs its retries to the standard output.
    results = json.loads(output.splitlines()[-1])
    assert results == {"partitions": ["_default", "kept"], "tiers": ["kept"]}
    rows = client.query(name, "id > 0", output_fields=["tier"])
    assert {row["id"]: row["tier"] for row in rows} == {
        1: "standard",
        2: "standard",
        3: "gold",
        4: "kept",
    }
    properties = client.describe_collection(name)["properties"]
    assert properties["collection.ttl.seconds"] == "3600"
    client.drop_collection(name)
