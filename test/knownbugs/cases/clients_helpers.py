"""Shared parts of the client and import cases."""

import sys

import requests

IS_CONTROL = sys.argv[3:] == ["control"]


def call_rest(cluster, path, **body):
    return requests.post(
        f"http://127.0.0.1:{cluster.base_port}/v2/vectordb/{path}",
        json=body,
        timeout=30,
    ).json()


def read_rows(cluster, collection, output_fields):
    """Returns the rows in key order, or an empty list if the collection is absent."""
    return call_rest(
        cluster,
        "entities/query",
        collectionName=collection,
        outputFields=output_fields,
        consistencyLevel="Strong",
    ).get("data", [])


def write_file(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(text.encode())
    return path


def get_error_line(result):
    return next(
        (line for line in result.stderr.splitlines() if line.startswith("seguectl:")),
        "",
    )
