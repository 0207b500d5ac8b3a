"""A query node keeps an unnamed file open for each string column of each segment, besides the cached files that the manual tells
operators to count. With a limit of 4,096 open files and under 200 cached files, both query nodes run out of descriptors. They then hold
every further file in memory, so another collection no longer fits. With `control`, the same fields are integers."""

import os
import resource
import sys
import tempfile

import numpy as np
import pyarrow
import pyarrow.parquet
from harness import Cluster, count_rows, report_result, try_call

is_control = "control" in sys.argv[3:]
OPEN_FILE_LIMIT, FIELD_COUNT, SHARD_ROW_COUNT = 4096, 60, 1250
MEMORY_LIMIT_MIB, ROW_COUNT, DIMENSION = 300, 80_000, 1024


def count_files(cluster):
    """Returns the cached files and the open descriptors of each query node."""
    return [
        (
            len(list((cluster.directory / "data" / node_id).rglob("*.segue"))),
            len(os.listdir(f"/proc/{cluster.get_node(node_id)['pid']}/fd")),
        )
        for node_id in ("query-1", "query-2")
    ]


def import_collection(cluster, client, name, shard_count):
    keys, path = (
        np.arange(shard_count * SHARD_ROW_COUNT),
        cluster.directory / f"{name}.parquet",
    )
    values = keys % 7 if is_control else pyarrow.array(list("abcdefg")).take(keys % 7)
    vectors = pyarrow.FixedSizeListArray.from_arrays(
        np.random.default_rng(0).standard_normal(4 * len(keys), dtype=np.float32), 4
    )
    pyarrow.parquet.write_table(
        pyarrow.table(
            {"id": keys, "vector": vectors}
            | {f"attribute_{index}": values for index in range(FIELD_COUNT)}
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
        shard_count,
        "--timeout",
        "60s",
    )
    client.flush(name, timeout=60)
    cluster.wait_until_idle(20)
    print(
        f"{name}: cached files and open descriptors of the query nodes: {count_files(cluster)}",
        flush=True,
    )


resource.setrlimit(resource.RLIMIT_NOFILE, (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT))
with tempfile.NamedTemporaryFile("w") as limit_file:
    print(MEMORY_LIMIT_MIB << 20, file=limit_file, flush=True)
    # Without a codebook no segment is rewritten, which makes the number of descriptors repeatable.
    with Cluster(
        "--server-flag=coordinator:--min-training-rows=1000000",
        "--server-env",
        f"SEGUE_MEMORY_LIMIT_FILE={limit_file.name}",
        generation=3,
    ) as cluster:
        client = cluster.create_client()
        import_collection(cluster, client, "products", 80)
        path = cluster.directory / "images.parquet"
        vectors = np.random.default_rng(0).standard_normal(
            ROW_COUNT * DIMENSION, dtype=np.float32
        )
        pyarrow.parquet.write_table(
            pyarrow.table(
                {
                    "id": np.arange(ROW_COUNT),
                    "vector": pyarrow.FixedSizeListArray.from_arrays(
                        vectors, DIMENSION
                    ),
                }
            ),
            path,
        )
        result = cluster.run_ctl(
            "import",
            path,
            "--collection",
            "images",
            "--create",
            "--metric",
            "L2",
            "--shards",
            2,
            "--timeout",
            "70s",
            check=False,
        )
        try_call(client.flush, "images", timeout=20)
        cluster.wait_until_idle(30)
        row_count = try_call(count_rows, client, "images", timeout=10)
        anonymous_mib = [
            cluster.read_memory_mib(f"query-{number}") for number in (1, 2)
        ]
        print(cluster.run_ctl("status", check=False).stdout.split("NODE ")[0])
        error_count = sum(
            cluster.read_log(f"query-{number}").count("too many open files")
            for number in (1, 2)
        )
        report_result(
            f"{ROW_COUNT} rows within {MEMORY_LIMIT_MIB} MiB, since the limit of {OPEN_FILE_LIMIT} exceeds the number of cached files",
            f"import status {result.returncode} {result.stderr[-200:]}; count {row_count}; anonymous MiB {anonymous_mib}; cached files and "
            f"descriptors {count_files(cluster)}; {error_count} log lines with 'too many open files'",
            error_count > 0
            and (row_count != ROW_COUNT or max(anonymous_mib) > MEMORY_LIMIT_MIB),
        )
