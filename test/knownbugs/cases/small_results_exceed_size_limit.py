"""The limit of 100 MiB is applied to intermediate rows, not to the result. It refuses a query for one small dynamic key (0.2 MB),
a page of 10 rows at an offset (80 kB), and a delete by filter of 60,000 rows with keys of 2,000 bytes."""

import sys

from harness import Cluster, report_result, try_call

IS_CONTROL = "control" in sys.argv[3:]
TEXT_BYTES, KEY_BYTES, VECTOR = (
    (80, 20, [1.0, 2.0]) if IS_CONTROL else (8000, 2000, [1.0, 2.0])
)

with Cluster("--query-cores", 2) as cluster:
    client = cluster.create_client()
    client.create_collection("documents", 2)
    client.create_collection("pages", 2, id_type="string", max_length=2048)
    for batch in range(4):
        client.insert(
            "documents",
            [
                {
                    "id": batch * 3500 + index,
                    "vector": VECTOR,
                    "tag": 1,
                    "text": "x" * TEXT_BYTES,
                }
                for index in range(3500)
            ],
        )
        client.insert(
            "pages",
            [
                {
                    "id": f"{batch}/{index}/".ljust(KEY_BYTES, "u"),
                    "vector": VECTOR,
                    "tag": 1,
                }
                for index in range(15000)
            ],
        )
    options = {"consistency_level": "Strong", "timeout": 30}
    results = [
        try_call(
            lambda: len(
                client.query("documents", "id >= 0", output_fields=["tag"], **options)
            )
        ),
        try_call(
            lambda: len(
                client.query(
                    "documents",
                    "id >= 0",
                    output_fields=["text"],
                    offset=13500,
                    limit=10,
                    **options,
                )
            )
        ),
        try_call(
            lambda: client.delete("pages", filter="tag == 1", timeout=30)[
                "delete_count"
            ]
        ),
    ]
    report_result(
        "14000 rows, 10 rows, and 60000 deleted rows",
        results,
        results != [14000, 10, 60000],
    )
