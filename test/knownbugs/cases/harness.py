import contextlib
import json
import logging
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("GRPC_VERBOSITY", "NONE")
import numpy as np
from pymilvus import MilvusClient

logging.disable(logging.CRITICAL)


class Cluster:
    """A segue-dev cluster in a temporary directory. sys.argv is BIN_DIRECTORY BASE_PORT."""

    def __init__(self, *up_flags, generation=2, base_port=None):
        self.bin_directory = pathlib.Path(sys.argv[1]).resolve()
        self.base_port = base_port or int(sys.argv[2])
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="segue-"))
        self.bucket_directory = self.directory / "data/store/segue"
        self.up_flags = [
            "--generation",
            generation,
            "--base-port",
            self.base_port,
            *up_flags,
        ]

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        try:
            self.run_dev("up", *self.up_flags)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.run_dev("down", check=False)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_binary(self, name, arguments, check):
        command = [self.bin_directory / name, *arguments, "--dir", self.directory]
        result = subprocess.run(
            list(map(str, command)), check=False, capture_output=True, text=True
        )
        if check and result.returncode:
            raise RuntimeError(
                f"{name} {arguments} exited with status {result.returncode}: {result.stderr[-600:]}"
            )
        return result

    def run_dev(self, *arguments, check=True):
        return self.run_binary("segue-dev", arguments, check)

    def run_ctl(self, *arguments, check=True):
        return self.run_binary("seguectl", arguments, check)

    def read_config(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def get_node(self, node_id):
        config = self.read_config()
        return next(
            node
            for node in config["nodes"] + config["services"]
            if node["id"] == node_id
        )

    def get_status(self):
        return json.loads(self.run_ctl("status", "--json", "--timeout", "10s").stdout)

    def read_log(self, node_id):
        return (self.directory / f"logs/{node_id}.log").read_text(errors="replace")

    def read_memory_mib(self, node_id, field="RssAnon"):
        """Returns a field of /proc/PID/status, or None if the process has exited."""
        with contextlib.suppress(OSError):
            for line in (
                pathlib.Path(f"/proc/{self.get_node(node_id)['pid']}/status")
                .read_text()
                .splitlines()
            ):
                if line.startswith(field + ":"):
                    return int(line.split()[1]) // 1024

    def create_client(self, port=None, **options):
        return MilvusClient(
            f"http://127.0.0.1:{port or self.base_port}", dedicated=True, **options
        )

    def import_rows(
        self, collection, row_count, dimension, first_id=0, shard_count=4, seed=0
    ):
        """Imports clustered vectors with the fields id, vector, price and category, and returns the vectors."""
        import pyarrow
        import pyarrow.parquet

        generator = np.random.default_rng(seed)
        centers = np.random.default_rng(7).standard_normal(
            (256, dimension), dtype=np.float32
        )
        vectors = centers[generator.integers(0, 256, row_count)]
        vectors += 0.4 * generator.standard_normal(
            (row_count, dimension), dtype=np.float32
        )
        ids = np.arange(first_id, first_id + row_count)
        table = pyarrow.table(
            {
                "id": ids,
                "vector": pyarrow.FixedSizeListArray.from_arrays(
                    vectors.ravel(), dimension
                ),
                "price": ids % 1000,
                "category": pyarrow.array(
                    [f"category-{index}" for index in range(100)]
                ).take(ids % 100),
            }
        )
        path = self.directory / f"{collection}.parquet"
        pyarrow.parquet.write_table(
            table, path, compression="none", use_dictionary=False, row_group_size=50000
        )
        self.run_ctl(
            "import",
            path,
            "--collection",
            collection,
            "--create",
            "--metric",
            "L2",
            "--shards",
            shard_count,
        )
        path.unlink()
        return vectors

    def wait_until_idle(self, timeout_seconds=120):
        """Waits for 3 consecutive samples without a running task or an unindexed row."""
        deadline, idle_sample_count = time.time() + timeout_seconds, 0
        while idle_sample_count < 3 and time.time() < deadline:
            status = self.get_status()
            is_idle = (
                not status["running_task_count"]
                and not status["pending_index_row_count"]
            )
            idle_sample_count = idle_sample_count + 1 if is_idle else 0
            time.sleep(0.5)


def count_rows(client, collection, expression="", timeout=20):
    return client.query(
        collection,
        expression,
        output_fields=["count(*)"],
        consistency_level="Strong",
        timeout=timeout,
    )[0]["count(*)"]


def get_directory_mib(directory):
    total_bytes = 0
    for path in pathlib.Path(directory).rglob("*"):
        with contextlib.suppress(OSError):
            total_bytes += path.stat().st_size if path.is_file() else 0
    return round(total_bytes / 2**20, 1)


def try_call(function, *arguments, **options):
    """Returns the result of function, or the text of its exception."""
    try:
        return function(*arguments, **options)
    except Exception as error:  # noqa: BLE001
        return "ERROR " + " ".join(str(error).split())[:260]


def report_result(expected, got, is_fault_present):
    print(
        f"expected: {expected}\ngot:      {got}\n{'FAULT PRESENT' if is_fault_present else 'no fault'}",
        flush=True,
    )
    sys.exit(1 if is_fault_present else 0)


def read_cpu_seconds(cluster, id_prefix=""):
    total_ticks = 0
    for node in cluster.read_config()["nodes"]:
        with contextlib.suppress(OSError):
            if node["id"].startswith(id_prefix):
                total_ticks += sum(
                    map(
                        int,
                        pathlib.Path(f"/proc/{node['pid']}/stat")
                        .read_text()
                        .rsplit(")", 1)[1]
                        .split()[11:13],
                    )
                )
    return total_ticks / os.sysconf("SC_CLK_TCK")


def measure_latency(functions, duration_seconds, interval_seconds=0.02):
    """Calls each function in its own thread, and returns its call_count, error_count, p50_ms and max_ms by name."""
    results, deadline = {}, time.time() + duration_seconds

    def run_calls(name, function):
        durations, error_count = [], 0
        while time.time() < deadline:
            start_time = time.time()
            error_count += isinstance(try_call(function), str)
            durations.append(1000 * (time.time() - start_time))
            time.sleep(interval_seconds)
        results[name] = {
            "call_count": len(durations),
            "error_count": error_count,
            "p50_ms": round(float(np.median(durations)), 1),
            "max_ms": round(max(durations)),
        }

    threads = [
        threading.Thread(target=run_calls, args=item) for item in functions.items()
    ]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    return dict(sorted(results.items()))


def exit_on_setup_error(*exception_info):
    """Uses exit status 2 for an uncaught exception, because status 1 means that the fault is present."""
    sys.__excepthook__(*exception_info)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_on_setup_error
