"""A search iterator computes scores in float32, and a search in float64. The control repeats the search."""

import sys

import numpy as np
from harness import Cluster, report_result

ROW_COUNT = 200
DIMENSION = 128

with Cluster() as cluster:
    client = cluster.create_client()
    client.create_collection(
        "products", DIMENSION, metric_type="L2", consistency_level="Strong"
    )
    generator = np.random.default_rng(1)
    query, *vectors = generator.standard_normal((ROW_COUNT + 1, DIMENSION)).tolist()
    client.insert(
        "products",
        [{"id": key, "vector": vector} for key, vector in enumerate(vectors)],
    )
    expected_scores = {
        hit["id"]: hit["distance"]
        for hit in client.search("products", [query], limit=ROW_COUNT)[0]
    }
    if "control" in sys.argv[3:]:
        hits = client.search("products", [query], limit=ROW_COUNT)[0]
    else:
        hits = client.search_iterator("products", [query], ROW_COUNT).next()
    equal_count = sum(hit["distance"] == expected_scores[hit["id"]] for hit in hits)
    report_result(f"{ROW_COUNT} equal scores", equal_count, equal_count != ROW_COUNT)
