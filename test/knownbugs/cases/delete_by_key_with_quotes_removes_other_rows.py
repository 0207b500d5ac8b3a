"""pymilvus does not escape the keys of a delete, so one key with quotes becomes two others.
The control has no quotes."""

import sys

from harness import Cluster, report_result

with Cluster() as cluster:
    key = "a,b" if "control" in sys.argv[3:] else "a','b"
    client = cluster.create_client()
    client.create_collection(
        "items", 2, id_type="string", max_length=64, consistency_level="Strong"
    )
    client.insert("items", [{"id": text, "vector": [1, 0]} for text in ["a", "b", key]])
    client.delete("items", ids=[key])
    keys = [row["id"] for row in client.query("items", limit=10)]
    report_result("the keys a and b remain", keys, keys != ["a", "b"])
