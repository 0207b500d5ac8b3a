"""Groups default searches by a field that follows the clusters of the vectors, and compares them with brute force."""

import os
import sys

import numpy as np
from harness import Cluster, report_result
from recall_helpers import import_vectors

ROW_COUNT, DIMENSION, CATEGORY_COUNT = (
    int(os.environ.get(name, default))
    for name, default in (("ROWS", 200000), ("DIMENSION", 128), ("CATEGORIES", 200))
)
QUERY_COUNT, WARM_UP_SEARCH_COUNT = 300, 6000
generator = np.random.default_rng(1)
centers = generator.standard_normal((CATEGORY_COUNT, DIMENSION), dtype=np.float32)


def generate_vectors(count):
    clusters = generator.integers(0, CATEGORY_COUNT, count)
    vectors = centers[clusters] + 0.7 * generator.standard_normal(
        (count, DIMENSION), dtype=np.float32
    )
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True), clusters


def measure_grouped_recall(client, **options):
    """Returns the shares of the 10 nearest groups, and of their nearest rows, that the searches return."""
    queries, group_count, row_count = generate_vectors(QUERY_COUNT)[0], 0, 0
    for query, scores in zip(queries, queries @ vectors.T):
        best_scores = np.full(CATEGORY_COUNT, -np.inf, np.float32)
        np.maximum.at(best_scores, categories, scores)
        ids = np.array(
            client.search(
                "items",
                [query],
                limit=10,
                group_by_field="category",
                timeout=60,
                **options,
            )[0].ids
        )
        is_nearest_group = (
            best_scores[categories[ids]] >= np.sort(best_scores)[-10] - 1e-6
        )
        group_count += is_nearest_group.sum()
        row_count += (
            is_nearest_group & (scores[ids] >= best_scores[categories[ids]] - 1e-6)
        ).sum()
    return round(float(group_count) / 10 / QUERY_COUNT, 3), round(
        float(row_count) / 10 / QUERY_COUNT, 3
    )


vectors, categories = generate_vectors(ROW_COUNT)
if "control" in sys.argv[3:]:
    categories = generator.permutation(categories)
with Cluster(
    "--proxies", 1, "--coordinators", 1, "--query-cores", 2, generation=3
) as cluster:
    import_vectors(cluster, vectors, "COSINE", category=categories)
    client = cluster.create_client()
    first_recalls = measure_grouped_recall(client)
    for _ in range(WARM_UP_SEARCH_COUNT // 10):
        client.search(
            "items",
            generate_vectors(10)[0],
            limit=10,
            group_by_field="category",
            timeout=60,
        )
    later_recalls = measure_grouped_recall(client)
    status_lines = [
        " ".join(line.split())
        for line in cluster.run_ctl("status").stdout.splitlines()
        if line.startswith("recall")
    ]
    exact_recalls = measure_grouped_recall(
        client, search_params={"params": {"exact": True}}
    )
    if min(exact_recalls) < 0.999:
        raise RuntimeError(f"exact searches disagree with the model: {exact_recalls}")
report_result(
    f"a mean recall@10 of at least 0.95 after {WARM_UP_SEARCH_COUNT} grouped searches",
    f"(groups, rows) = {first_recalls} at first, {later_recalls} afterwards, {exact_recalls} with exact; status has {status_lines}",
    min(later_recalls) < 0.95,
)
