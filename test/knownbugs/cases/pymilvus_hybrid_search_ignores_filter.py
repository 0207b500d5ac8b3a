"""pymilvus accepts hybrid_search(filter=...), and does not send the filter."""

import sys

from harness import Cluster, report_result, try_call
from public_helpers import create_collection
from pymilvus import AnnSearchRequest, DataType, RRFRanker

is_control, expression = "control" in sys.argv[3:], 'tenant == "a"'
with Cluster("--query-cores", 2, generation=3) as cluster:
    client = cluster.create_client()
    create_collection(
        client,
        "notes",
        ("other", DataType.FLOAT_VECTOR, {"dim": 2}),
        ("tenant", DataType.VARCHAR, {"max_length": 4}),
    )
    client.insert(
        "notes",
        [
            {"id": key, "vector": [key, 0], "other": [0, key], "tenant": "ab"[key % 2]}
            for key in range(6)
        ],
    )
    searches = [
        AnnSearchRequest(
            [[0, 0]], field, {}, 6, expr=expression if is_control else None
        )
        for field in ("vector", "other")
    ]
    result = try_call(
        client.hybrid_search,
        "notes",
        searches,
        RRFRanker(),
        6,
        **({} if is_control else {"filter": expression}),
    )
    if isinstance(result, str):
        report_result(
            "the keys [0, 2, 4], or a refusal that names the filter",
            result,
            "filter" not in result,
        )
    keys = sorted(hit["id"] for hit in result[0])
    report_result(
        "the keys [0, 2, 4], or a refusal that names the filter",
        keys,
        keys != [0, 2, 4],
    )
