"""Runs writes with pymilvus: write_commands.py ADDRESS COLLECTION.

Each input line is a JSON object with operation (insert, upsert or delete), id, label,
call_id and call_count. For each, it prints the written keys as a JSON array of strings.
"""

import json
import sys
from typing import Any

from pymilvus import MilvusClient


def run_call(client: MilvusClient, name: str, command: dict[str, Any]) -> list[int]:
    options = {"client_request_id": command["call_id"]}
    row = {"vector": [1, 2], "label": command["label"]}
    if command["operation"] == "insert":
        return client.insert(name, [row] * 3, **options)["ids"]
    if command["operation"] == "upsert":
        client.upsert(name, [{**row, "id": command["id"]}], **options)
    else:
        client.delete(name, ids=[command["id"]], **options)
    return [command["id"]]


def run_commands(address: str, name: str) -> None:
    # With a shared pool, a reconnect can reuse the broken connection, and then fails.
    options = {"grpc.use_local_subchannel_pool": 1}
    client = MilvusClient(f"http://{address}", grpc_options=options)
    for line in sys.stdin:
        command = json.loads(line)
        calls = [run_call(client, name, command) for _ in range(command["call_count"])]
        print(json.dumps([str(key) for keys in calls for key in keys]), flush=True)


if __name__ == "__main__":
    run_commands(*sys.argv[1:])
