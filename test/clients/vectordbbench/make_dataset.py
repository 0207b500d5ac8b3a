"""Converts two fvecs files to a VectorDBBench custom dataset with exact L2 neighbors."""

import argparse
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet

NEIGHBOR_COUNT = 100
QUERIES_PER_BATCH = 100


def read_fvecs(path: Path, row_count: int) -> np.ndarray:
    """Returns at most row_count vectors. Each row of the file starts with its dimension."""
    words = np.memmap(path, dtype="<i4", mode="r")
    rows = words.reshape(-1, int(words[0]) + 1)[:row_count, 1:]
    return np.ascontiguousarray(rows).view("<f4")


def find_neighbors(vectors: np.ndarray, queries: np.ndarray) -> np.ndarray:
    """Returns the row indexes nearest to each query, in ascending distance."""
    vectors = vectors.astype(np.float64)
    squared_norms = np.einsum("ij,ij->i", vectors, vectors)
    neighbors = []
    for start in range(0, len(queries), QUERIES_PER_BATCH):
        products = queries[start : start + QUERIES_PER_BATCH] @ vectors.T
        for distances in squared_norms - 2 * products:
            nearest = np.argpartition(distances, NEIGHBOR_COUNT)[:NEIGHBOR_COUNT]
            neighbors.append(nearest[np.argsort(distances[nearest])])
    return np.stack(neighbors)


def write_table(path: Path, column_name: str, rows: np.ndarray) -> None:
    offsets = np.arange(0, rows.size + 1, rows.shape[1])
    lists = pyarrow.LargeListArray.from_arrays(offsets, rows.reshape(-1))
    table = pyarrow.table({"id": np.arange(len(rows)), column_name: lists})
    pyarrow.parquet.write_table(table, path)


def write_dataset() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base_file", type=Path)
    parser.add_argument("query_file", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--row-count", type=int, default=1_000_000)
    parser.add_argument("--query-count", type=int, default=1000)
    arguments = parser.parse_args()
    vectors = read_fvecs(arguments.base_file, arguments.row_count)
    queries = read_fvecs(arguments.query_file, arguments.query_count)
    directory = arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    write_table(directory / "train.parquet", "emb", vectors)
    write_table(directory / "test.parquet", "emb", queries)
    neighbors = find_neighbors(vectors, queries)
    write_table(directory / "neighbors.parquet", "neighbors_id", neighbors)
    print(f"wrote {len(vectors)} rows of dimension {vectors.shape[1]} to {directory}")


if __name__ == "__main__":
    write_dataset()
