"""Runs catalog calls with idempotency keys: keyed_catalog_calls.py ADDRESS COLLECTION.

It creates and drops the alias COLLECTION_alias, and then the partition "de".
"""

import sys

from idempotency_keys import KeyedMilvusClient


def run_catalog_calls(address: str, name: str) -> None:
    client = KeyedMilvusClient(f"http://{address}")
    client.create_alias(name, f"{name}_alias")
    client.drop_alias(f"{name}_alias")
    client.create_partition(name, "de")
    client.drop_partition(name, "de")


if __name__ == "__main__":
    run_catalog_calls(*sys.argv[1:])
