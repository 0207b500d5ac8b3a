"""A query iterator needs a scalar index on the key, which counts toward the limit of 16 undeclared indexes. Once filters
have used 16 other fields or paths, each page scans the whole collection, so an iteration takes quadratic time."""

import sys
import time

import numpy as np
import pyarrow
import pyarrow.parquet
from harness import Cluster, count_rows, read_cpu_seconds, report_result

FIELD_COUNT, PAGE_COUNT = 16, 300
FILTERED_FIELD_COUNT = 12 if "control" in sys.argv else FIELD_COUNT

with Cluster("--query-nodes", 1, "--replicas", 1) as cluster:
    client, path, page_milliseconds = (
        cluster.create_client(),
        cluster.directory / "rows.parquet",
        {},
    )
    for row_count in (50000, 1000000):
        name, keys = f"rows_{row_count}", np.arange(row_count)
        vectors = pyarrow.FixedSizeListArray.from_arrays(
            np.random.default_rng(1).random(4 * row_count, dtype=np.float32), 4
        )
        pyarrow.parquet.write_table(
            pyarrow.table(
                {"id": keys, "vector": vectors}
                | {f"field_{index}": keys % 100 for index in range(FIELD_COUNT)}
            ),
            path,
        )
        cluster.run_ctl(
            "import",
            path,
            "--collection",
            name,
            "--create",
            "--metric",
            "L2",
            "--shards",
            4,
        )
        client.flush(name)
        for index in range(FILTERED_FIELD_COUNT):
            count_rows(client, name, f"field_{index} == 1")
        cluster.wait_until_idle()
        iterator = client.query_iterator(name, batch_size=100, output_fields=["id"])
        iterator.next()
        # Scalar indexes are built in the background.
        time.sleep(5)
        start_cpu_seconds = read_cpu_seconds(cluster, "query")
        for _ in range(PAGE_COUNT):
            assert len(iterator.next()) == 100
        page_milliseconds[row_count] = round(
            1000
            * (read_cpu_seconds(cluster, "query") - start_cpu_seconds)
            / PAGE_COUNT,
            2,
        )
    report_result(
        "the CPU time of a page does not grow with the collection",
        f"milliseconds per page by row count: {page_milliseconds}",
        page_milliseconds[1000000] > max(6 * page_milliseconds[50000], 4),
    )
