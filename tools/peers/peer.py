"""The data set, and the interface that each compared system implements."""

from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

TOP_K = 10

Vectors = NDArray[np.float32]
Keys = NDArray[np.int64]
Parameters = Mapping[str, int]


@dataclass(frozen=True)
class Dataset:
    """Row i has key i. neighbors holds the keys of each query's TOP_K nearest rows by L2."""

    rows: Vectors
    queries: Vectors
    neighbors: Keys


@dataclass(frozen=True)
class Cores:
    """The system under test runs on server_cores. Clients and idle systems run on client_cores."""

    server_cores: Sequence[int]
    client_cores: Sequence[int]


def read_fvecs(path: Path, row_count: int = -1) -> Vectors:
    dimension = int(np.fromfile(path, dtype=np.int32, count=1)[0])
    values = np.fromfile(
        path, dtype=np.float32, count=max(row_count * (dimension + 1), -1)
    )
    return np.ascontiguousarray(values.reshape(-1, dimension + 1)[:, 1:])


def compute_recall(found: Keys, expected: Keys) -> float:
    return float((expected[:, :, None] == found[:, None, :]).any(axis=2).mean())


class Peer(ABC):
    """A library or a database that holds the data set."""

    name: str

    @abstractmethod
    def load_rows(self, rows: Vectors) -> float:
        """Return the seconds taken, once the rows are indexed and searchable."""

    @abstractmethod
    def list_parameter_series(self) -> list[list[Parameters]]:
        """Return series of search parameters, each in ascending order of recall and cost."""

    @abstractmethod
    def find_neighbors(self, queries: Vectors, parameters: Parameters) -> Keys:
        """Return TOP_K keys per query, padded with -1."""

    @abstractmethod
    def measure_searches(
        self, queries: Vectors, parameters: Parameters, seconds: float
    ) -> dict[str, float]:
        """Return figures by name. cpu_us, the CPU time per search at saturation, is always present."""

    def measure_under_writes(
        self, dataset: Dataset, parameters: Parameters, seconds: float
    ) -> dict[str, float]:
        """Return the figures during inserts. A library has none."""
        return {}

    @abstractmethod
    def measure_memory_bytes(self) -> int:
        """Return the memory that the rows and their index take."""

    def close(self) -> None:
        """Stop every process of the system."""
