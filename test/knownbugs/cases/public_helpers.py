"""Schemas, REST calls and models for the cases of the public interface."""

import collections
import contextlib
import http.client
import json
import math
import ssl
import time
import urllib.error
import urllib.request

from harness import Cluster
from pymilvus import (
    DataType,
    Function,
    FunctionType,
    MilvusClient,
)

PASSWORD = "password"
STRONG = {"consistency_level": "Strong"}
TEXT = {"max_length": 512, "enable_analyzer": True, "enable_match": True}


def create_collection(
    client,
    name,
    *fields,
    key_type=DataType.INT64,
    is_dynamic=False,
    bm25_input=None,
    bm25_parameters=None,
    **options,
):
    """Creates the fields id and vector (2 dimensions, L2), then fields, each a tuple of name, type and parameters."""
    schema, indexes = (
        client.create_schema(enable_dynamic_field=is_dynamic),
        client.prepare_index_params(),
    )
    schema.add_field(
        "id",
        key_type,
        is_primary=True,
        **({"max_length": 64} if key_type == DataType.VARCHAR else {}),
    )
    for field_name, data_type, parameters in [
        ("vector", DataType.FLOAT_VECTOR, {"dim": 2}),
        *fields,
    ]:
        schema.add_field(field_name, data_type, **parameters)
        if "VECTOR" in data_type.name:
            indexes.add_index(
                field_name,
                "AUTOINDEX",
                metric_type="IP" if "SPARSE" in data_type.name else "L2",
            )
    if bm25_input:
        schema.add_field("keywords", DataType.SPARSE_FLOAT_VECTOR)
        schema.add_function(
            Function("bm25", FunctionType.BM25, [bm25_input], ["keywords"])
        )
        indexes.add_index(
            "keywords",
            "SPARSE_INVERTED_INDEX",
            metric_type="BM25",
            params=bm25_parameters or {},
        )
    client.create_collection(
        name, schema=schema, index_params=indexes, **STRONG, **options
    )


def call_rest(cluster, path, **body):
    request = urllib.request.Request(
        f"http://127.0.0.1:{cluster.base_port}/v2/vectordb/{path}",
        json.dumps(body).encode(),
    )
    try:
        return json.load(urllib.request.urlopen(request, timeout=30))
    except urllib.error.HTTPError as error:
        return json.load(error)


def read_rows(client, name, *output_fields, expression="", **options):
    """Returns the rows by key, without the key."""
    rows = client.query(
        name,
        expression,
        output_fields=list(output_fields),
        limit=16384,
        **STRONG,
        **options,
    )
    return {
        row["id"]: {key: value for key, value in dict(row).items() if key != "id"}
        for row in list(rows)
    }


def list_keys(client, name, expression="", **options):
    return sorted(read_rows(client, name, "id", expression=expression, **options))


def search_scores(client, name, field, query, limit=1000, **options):
    return {
        hit["id"]: hit["distance"]
        for hit in client.search(
            name, [query], anns_field=field, limit=limit, **STRONG, **options
        )[0]
    }


def compute_bm25_scores(texts, query, k1=1.2, b=0.75):
    """texts maps each key to words that are separated by spaces."""
    counts = {key: collections.Counter(text.split()) for key, text in texts.items()}
    mean_length, scores = (
        sum(sum(count.values()) for count in counts.values()) / len(counts),
        collections.Counter(),
    )
    for term in query.split():
        keys = [key for key, count in counts.items() if term in count]
        weight = math.log(1 + (len(counts) - len(keys) + 0.5) / (len(keys) + 0.5))
        for key in keys:
            frequency = counts[key][term]
            scores[key] += (
                weight
                * frequency
                * (k1 + 1)
                / (
                    frequency
                    + k1 * (1 - b + b * sum(counts[key].values()) / mean_length)
                )
            )
    return dict(scores)


def list_storage_states(client, name):
    """Yields while the rows are unflushed, flushed and compacted."""
    yield "unflushed"
    client.flush(name)
    yield "flushed"
    job_id, deadline = client.compact(name), time.time() + 60
    while client.get_compaction_state(job_id) != "Completed" and time.time() < deadline:
        time.sleep(0.2)
    yield "compacted"


@contextlib.contextmanager
def start_secure_cluster(base_port=None):
    """Yields the operator's client, and a function that makes a REST call as a user whose password is PASSWORD."""
    with Cluster(
        "--secure",
        "--proxies",
        1,
        "--query-cores",
        2,
        generation=3,
        base_port=base_port,
    ) as cluster:
        config, address = (
            cluster.read_config(),
            cluster.get_node("proxy-1")["public_address"],
        )

        def call_as_user(user, path, **body):
            context = ssl.create_default_context(cafile=config["ca_file"])
            with contextlib.closing(
                http.client.HTTPSConnection(address, timeout=30, context=context)
            ) as connection:
                connection.request(
                    "POST",
                    "/v2/vectordb/" + path,
                    json.dumps(body),
                    {"Authorization": f"Bearer {user}:{PASSWORD}"},
                )
                response = connection.getresponse()
                return response.status, json.load(response)

        yield (
            MilvusClient(
                f"https://{address}",
                server_pem_path=config["ca_file"],
                token=config["token"],
                dedicated=True,
            ),
            call_as_user,
        )


def create_user_with_role(admin, user, role):
    admin.create_user(user, PASSWORD)
    admin.create_role(role)
    admin.grant_role(user, role)


def get_query_status(call_as_user, user, collection, database="default"):
    """Returns the HTTP status of the user's query."""
    return call_as_user(
        user,
        "entities/query",
        dbName=database,
        collectionName=collection,
        filter="id > 0",
    )[0]
