"""Imports rows, and compares default searches with the cluster's own exact search."""

import numpy as np
import pyarrow
import pyarrow.parquet


def import_vectors(cluster, vectors, metric, **columns):
    path = cluster.directory / "rows.parquet"
    columns |= {
        "id": np.arange(len(vectors)),
        "vector": pyarrow.FixedSizeListArray.from_arrays(
            vectors.ravel(), vectors.shape[1]
        ),
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), path, compression="none")
    cluster.run_ctl(
        "import", path, "--collection", "items", "--create", "--metric", metric
    )
    cluster.create_client().flush("items")
    cluster.wait_until_idle()


def generate_vectors_of_varied_norms(count):
    generator = np.random.default_rng(1)
    vectors = generator.standard_normal((200, 64))[
        generator.integers(0, 200, count)
    ] + 0.7 * generator.standard_normal((count, 64))
    return (vectors * generator.lognormal(0, 1, (count, 1))).astype(np.float32)


def measure_recall(client, queries, expression=""):
    """A hit counts if its similarity is at least that of the tenth exact hit."""
    exact_results, results = (
        client.search(
            "items",
            queries,
            filter=expression,
            limit=10,
            search_params={"params": parameters},
            consistency_level="Strong",
            timeout=60,
        )
        for parameters in ({"exact": True}, {})
    )
    return round(
        sum(
            hit["distance"] >= exact_hits[-1]["distance"]
            for exact_hits, hits in zip(exact_results, results)
            for hit in hits
        )
        / 10
        / len(queries),
        3,
    )
