"""If rows come in groups of near duplicates, such as the variants of a product, a search for the nearest rows of other
groups stops too early. The mean recall@10 with default parameters is far below 0.95."""

import sys

import numpy as np
import pyarrow
import pyarrow.parquet
from harness import Cluster, report_result

ROW_COUNT, DIMENSION, QUERY_COUNT = 200000, 128, 300
GROUP_ROW_COUNT = 1 if "control" in sys.argv else 50
generator = np.random.default_rng(1)


def generate_vectors(count):
    return (
        generator.standard_normal((count, DIMENSION), dtype=np.float32)
        / np.arange(1, DIMENSION + 1, dtype=np.float32) ** 0.3
    )


with Cluster() as cluster:
    client, groups, path = (
        cluster.create_client(),
        np.arange(ROW_COUNT) // GROUP_ROW_COUNT,
        cluster.directory / "rows.parquet",
    )
    # The cosine of two rows of one group is about 0.99.
    vectors = generate_vectors(ROW_COUNT // GROUP_ROW_COUNT)[
        groups
    ] + 0.1 * generate_vectors(ROW_COUNT)
    columns = {
        "id": np.arange(ROW_COUNT),
        "vector": pyarrow.FixedSizeListArray.from_arrays(vectors.ravel(), DIMENSION),
        "product": groups,
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), path, compression="none")
    cluster.run_ctl(
        "import",
        path,
        "--collection",
        "variants",
        "--create",
        "--metric",
        "L2",
        "--shards",
        4,
    )
    client.flush("variants")
    cluster.wait_until_idle()
    squared_norms = (vectors**2).sum(axis=1)

    def measure_recall(queries, excluded_groups, **parameters):
        found_count = 0
        for query, group, distances in zip(
            queries, excluded_groups, squared_norms - 2 * queries @ vectors.T
        ):
            distances[groups == group] = np.inf
            hits = client.search(
                "variants",
                [query],
                filter=f"product != {group}" if group >= 0 else "",
                limit=10,
                search_params={"params": parameters},
                consistency_level="Strong",
            )[0]
            found_count += len(
                set(hits.ids) & set(np.argpartition(distances, 10)[:10].tolist())
            )
        return round(found_count / 10 / len(queries), 3)

    rows, new_queries = (
        generator.choice(ROW_COUNT, QUERY_COUNT),
        generate_vectors(QUERY_COUNT),
    )
    recalls = {
        "new product": measure_recall(new_queries, [-1] * QUERY_COUNT),
        "stored row, other products": measure_recall(vectors[rows], groups[rows]),
    }
    report_result(
        "a mean recall@10 of at least 0.95",
        f"{recalls}; {measure_recall(new_queries[:50], [-1] * 50, nprobe=65536)} when all lists are probed",
        min(recalls.values()) < 0.94,
    )
