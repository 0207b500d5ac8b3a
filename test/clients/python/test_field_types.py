"""Checks the field types of generation 3 in a new database, with the Go, Java and Node SDKs.

Each program writes two rows to a collection "items". It prints the keys that a search of each vector field finds, the
16-bit vectors of the row that TEXT_MATCH selects, and the collections of its database.
"""

import json
import subprocess
import uuid

import pytest
from local_cluster import BIN_DIRECTORY, COMMAND_TIMEOUT_SECONDS, LocalCluster
from test_idempotency_keys import CLIENTS_DIRECTORY, JAVA_CLASS_PATH

COMMANDS = {
    "go": [str(BIN_DIRECTORY / "go-client-test"), "field-types"],
    "java": ["java", "-cp", JAVA_CLASS_PATH, "FieldTypes"],
    "node": ["node", str(CLIENTS_DIRECTORY / "node" / "field_types.js")],
}


@pytest.mark.parametrize("language", COMMANDS)
def test_sdk(latest_cluster: LocalCluster, language: str) -> None:
    arguments = [latest_cluster.read_state()["endpoint"], f"test_{uuid.uuid4().hex}"]
    output = subprocess.check_output(
        COMMANDS[language] + arguments, timeout=COMMAND_TIMEOUT_SECONDS
    )
    assert json.loads(output) == {
        "terms": [2, 1],
        "sparse": [1, 2],
        "float16": [2, 1],
        "bfloat16": [2, 1],
        "matched": [[1, 2], [1, 2]],
        "collections": ["items"],
    }
