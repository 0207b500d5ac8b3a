"""Runs writes with idempotency keys: keyed_writes.py ADDRESS COLLECTION.

It inserts the label "separate" in two calls, and the label "repeated" in two calls with
the key "order-1". It then upserts the ID 1, and deletes the ID 2.
"""

import sys

from idempotency_keys import KeyedMilvusClient


def run_writes(address: str, name: str) -> None:
    client = KeyedMilvusClient(f"http://{address}")
    row = {"vector": [1, 2]}
    for _ in range(2):
        client.insert(name, [{**row, "label": "separate"}])
        client.insert(name, [{**row, "label": "repeated"}], idempotency_key="order-1")
    client.upsert(name, [{**row, "id": 1, "label": "upserted"}])
    client.delete(name, ids=[2])


if __name__ == "__main__":
    run_writes(*sys.argv[1:])
