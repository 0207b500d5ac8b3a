"""The collection and the searches that the cases about pages by offset share."""

import numpy as np
import pyarrow
import pyarrow.parquet

DIMENSION, PAGE_SIZE = 64, 10
generator = np.random.default_rng(5)


def generate_vectors(row_count):
    return (
        generator.standard_normal((row_count, DIMENSION), dtype=np.float32)
        / np.arange(1, DIMENSION + 1, dtype=np.float32) ** 0.8
    )


def import_and_flush(cluster, client, keys, *flags):
    path = cluster.directory / "rows.parquet"
    columns = {
        "id": keys,
        "vector": pyarrow.FixedSizeListArray.from_arrays(
            generate_vectors(len(keys)).ravel(), DIMENSION
        ),
        "price": generator.integers(0, 1000, len(keys)),
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), path, compression="none")
    cluster.run_ctl("import", path, "--collection", "products", *flags)
    client.flush("products")
    cluster.wait_until_idle()


def create_products(cluster, client):
    """Creates one shard, usually with two runs."""
    import_and_flush(
        cluster, client, np.arange(150000), "--create", "--metric", "L2", "--shards", 1
    )
    import_and_flush(cluster, client, np.arange(150000, 190000))


def search_page(client, queries, page_index, expression=""):
    """Returns the keys of one page for each query."""
    return [
        tuple(hits.ids)
        for start in range(0, len(queries), 20)
        for hits in client.search(
            "products",
            queries[start : start + 20],
            filter=expression,
            limit=PAGE_SIZE,
            offset=PAGE_SIZE * page_index,
            consistency_level="Bounded",
        )
    ]
