"""Compare Segue with other systems at equal recall, in interleaved rounds. See docs/reference/performance.md."""
# mypy: disable-error-code="import-not-found, import-untyped"

import argparse
import bisect
import contextlib
import json
import os
import tempfile
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from peer import TOP_K, Cores, Dataset, Parameters, Peer, compute_recall, read_fvecs

TARGET_RECALL = 0.95
# The first queries select the parameters, and the others are measured.
TUNING_QUERY_COUNT = 2000


def list_factories(
    cores: Cores, directory: Path, arguments: argparse.Namespace
) -> dict[str, Callable[[], Peer]]:
    # Each client process imports this module, and must not load the libraries.
    from libraries import Faiss, Scann
    from milvus_protocol import Milvus, Segue
    from postgres import Postgres

    graph = {"M": 16, "efConstruction": 128}
    return {
        "faiss-1024": lambda: Faiss("IVF1024,PQ64x4fs,RFlat"),
        "faiss-4096": lambda: Faiss("IVF4096(PQ64x4fs,RFlat),PQ64x4fs,RFlat"),
        "scann": Scann,
        "milvus-hnsw": lambda: Milvus(cores, directory / "milvus-hnsw", "HNSW", graph),
        "milvus-scann": lambda: Milvus(
            cores, directory / "milvus-scann", "SCANN", {"nlist": 1024}
        ),
        "pgvector": lambda: Postgres(
            cores, directory / "postgres", arguments.postgres_bin_directory
        ),
        "segue": lambda: Segue(
            cores, directory / "segue", arguments.segue_bin_directory
        ),
    }


def read_dataset(arguments: argparse.Namespace) -> Dataset:
    import faiss

    rows, queries = (
        read_fvecs(arguments.base, arguments.rows),
        read_fvecs(arguments.queries),
    )
    return Dataset(rows, queries, faiss.knn(queries, rows, TOP_K)[1])


def tune_parameters(peer: Peer, dataset: Dataset) -> Parameters:
    """Return the cheapest parameters that reach TARGET_RECALL."""
    queries, expected = (
        dataset.queries[:TUNING_QUERY_COUNT],
        dataset.neighbors[:TUNING_QUERY_COUNT],
    )
    candidates = []
    for series in peer.list_parameter_series():
        index = bisect.bisect_left(
            series,
            TARGET_RECALL,
            key=lambda parameters: compute_recall(
                peer.find_neighbors(queries, parameters), expected
            ),
        )
        candidates += series[index : index + 1]
    if not candidates:
        raise RuntimeError(
            f"no parameters of {peer.name} reach a recall of {TARGET_RECALL}"
        )
    if len(candidates) == 1:
        return candidates[0]
    return min(
        candidates,
        key=lambda parameters: min(
            peer.measure_searches(queries, parameters, 2)["cpu_us"] for _ in range(2)
        ),
    )


def compare_peers(
    peers: list[Peer], dataset: Dataset, cores: Cores, arguments: argparse.Namespace
) -> dict[str, dict[str, list[object]]]:
    results: dict[str, dict[str, list[object]]] = defaultdict(lambda: defaultdict(list))

    def record_figures(peer: Peer, **figures: object) -> None:
        rounded = {
            name: float(f"{value:.4g}") if isinstance(value, float) else value
            for name, value in figures.items()
        }
        print(peer.name, rounded, flush=True)
        for name, value in rounded.items():
            results[peer.name][name].append(value)

    measured = Dataset(
        dataset.rows,
        dataset.queries[TUNING_QUERY_COUNT:],
        dataset.neighbors[TUNING_QUERY_COUNT:],
    )
    tuned = []
    for peer in peers:
        record_figures(
            peer,
            loaded_rows_per_second=len(dataset.rows) / peer.load_rows(dataset.rows),
        )
        parameters = tune_parameters(peer, dataset)
        recall = compute_recall(
            peer.find_neighbors(measured.queries, parameters), measured.neighbors
        )
        record_figures(
            peer,
            parameters=parameters,
            recall=recall,
            bytes_per_row=peer.measure_memory_bytes() / len(dataset.rows),
        )
        tuned.append((peer, parameters))
    for _ in range(arguments.rounds):
        for peer, parameters in tuned:
            os.sched_setaffinity(0, cores.server_cores)
            record_figures(
                peer,
                **peer.measure_searches(
                    measured.queries, parameters, arguments.seconds
                ),
            )
    os.sched_setaffinity(0, cores.client_cores)
    for _ in range(arguments.rounds):
        for peer, parameters in tuned:
            record_figures(
                peer,
                **peer.measure_under_writes(measured, parameters, arguments.seconds),
            )
    return results


def run_comparison() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--base", type=Path, required=True, help="the rows, as an .fvecs file"
    )
    parser.add_argument(
        "--queries",
        type=Path,
        required=True,
        help=f"more than {TUNING_QUERY_COUNT} queries, as an .fvecs file",
    )
    parser.add_argument("--rows", type=int, default=-1, help="use only this many rows")
    parser.add_argument("--peers", help="comma-separated names (default: all)")
    parser.add_argument("--segue-bin-directory", type=Path, default=Path("bin"))
    parser.add_argument(
        "--postgres-bin-directory",
        type=Path,
        default=Path("/usr/bin"),
        help="of a PostgreSQL with pgvector",
    )
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--seconds", type=float, default=5, help="duration of one measurement"
    )
    parser.add_argument(
        "--json",
        type=Path,
        required=True,
        help="write each round's figures to this file",
    )
    arguments = parser.parse_args()
    available = sorted(os.sched_getaffinity(0))
    if len(available) < 2:
        parser.error("the comparison needs at least 2 cores")
    cores = Cores(available[: len(available) // 2], available[len(available) // 2 :])
    with (
        tempfile.TemporaryDirectory(prefix="segue-peers-") as directory,
        contextlib.ExitStack() as running,
    ):
        os.chmod(directory, 0o711)
        factories = list_factories(cores, Path(directory), arguments)
        names = arguments.peers.split(",") if arguments.peers else list(factories)
        if unknown := set(names) - set(factories):
            parser.error(
                f"--peers has {sorted(unknown)}, expected names among {list(factories)}"
            )
        peers = [
            running.enter_context(contextlib.closing(factories[name]()))
            for name in names
        ]
        arguments.json.write_text(
            json.dumps(
                compare_peers(peers, read_dataset(arguments), cores, arguments),
                indent=2,
            )
        )


if __name__ == "__main__":
    run_comparison()
