"""Times the first load of a query node with 5 cores, on one machine. See first-load.md.

The cluster has one shard with two replicas, under the searches and writes of `segue-dev bench`.
Each case is MODE:BINARY. The modes are restart (the peer serves), crash (no replica serves) and download (an empty cache).
In beside and download-beside, the node also serves a small collection, whose p99 in ms is printed for each 2 s.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--bin-directory", type=Path, required=True)
parser.add_argument("--state-directory", type=Path, required=True)
parser.add_argument(
    "--cache-directory",
    type=Path,
    required=True,
    help="of the measured node, on a disk",
)
parser.add_argument("--base-port", type=int, default=21200)
parser.add_argument("--rows", type=int, default=8_300_000)
parser.add_argument("--generation", type=int, default=1)
parser.add_argument("--search-rate", type=int, default=300)
parser.add_argument("--repeats", type=int, default=3)
parser.add_argument(
    "--profile", action="store_true", help="write perf.data of the last load"
)
parser.add_argument("cases", nargs="+")
options = parser.parse_args()
state: Path = options.state_directory
processes: dict[str, subprocess.Popen[bytes]] = {}
NODE_IDS = ["coordinator", "proxy", "data", "index", "stream", "query-1", "query-2"]


def get_address(offset: int) -> str:
    return f"127.0.0.1:{options.base_port + offset}"


def get_node_address(node_id: str, offset: int) -> str:
    return get_address(10 + 2 * NODE_IDS.index(node_id) + offset)


def start_process(name: str, command: str) -> None:
    environment = {**os.environ, "GOMAXPROCS": "5", "AWS_EC2_METADATA_DISABLED": "true"}
    with open(state / f"{name}.log", "ab") as log:
        processes[name] = subprocess.Popen(
            command.split(), stdout=log, stderr=log, env=environment
        )


def stop_process(name: str, signal_number: int = signal.SIGKILL) -> None:
    processes[name].send_signal(signal_number)
    processes[name].wait()


def start_node(node_id: str, binary: Path) -> None:
    cache = options.cache_directory if node_id == "query-1" else state / node_id
    flags = f"--public-listen {get_address(0)}" if node_id == "proxy" else ""
    if binary.name != "segue-gen1":
        flags += f" --initial-generation {options.generation}"
    start_process(
        node_id,
        f"{binary} {node_id.split('-')[0]} --id {node_id} --listen {get_node_address(node_id, 0)} {flags} "
        f"--http-listen {get_node_address(node_id, 1)} --cache-dir {cache} --etcd {get_address(2)} "
        f"--s3-endpoint http://{get_address(1)} --s3-bucket segue --s3-access-key test --s3-secret-key test-secret",
    )


def send_request(
    address: str, path: str, body: object = None, method: str | None = None
) -> str:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(
        f"http://{address}{path}",
        data,
        {"Content-Type": "application/json"},
        method=method,
    )
    return str(urllib.request.urlopen(request, timeout=30).read().decode())


def wait_until_serving(node_id: str) -> None:
    deadline = time.time() + 200
    while time.time() < deadline:
        time.sleep(0.03)
        try:
            lines = send_request(get_node_address(node_id, 1), "/metrics").splitlines()
        except OSError:
            continue
        if {
            line[-1] for line in lines if line.startswith("segue_query_replica_serving")
        } == {"1"}:
            return
    raise TimeoutError(f"{node_id} does not serve after 200 s")


def send_long_searches() -> None:
    """Makes the replicas build their 4-bit rows, as the run with 250 million rows did."""
    request = {
        "collectionName": f"bench_range_{options.rows}x128_7_0",
        "limit": 8000,
        "data": [[0.1] * 128] * 8,
    }
    deadline = time.time() + 20
    while time.time() < deadline:
        send_request(
            get_address(0),
            "/v2/vectordb/entities/search",
            {**request, "limit": 10, "offset": 8000},
        )


def wait_for_traffic() -> bool:
    while processes["bench"].poll() is None:
        if " baseline " in (state / "bench.log").read_text():
            return True
        time.sleep(1)
    return False


def start_cluster() -> None:
    tool = options.bin_directory / "segue-dev"
    start_process(
        "store",
        f"{tool} serve-store --listen {get_address(1)} --dir {state}/store --access-key test --secret-key test-secret",
    )
    start_process(
        "etcd",
        f"{tool} serve-etcd --listen {get_address(2)} --peer-listen {get_address(3)} --dir {state}/etcd",
    )
    time.sleep(2)
    for node_id in reversed(NODE_IDS):
        if node_id != ("stream" if options.generation == 1 else "index"):
            start_node(
                node_id,
                options.bin_directory
                / ("segue-gen1" if options.generation == 1 else "segue"),
            )
    time.sleep(5)
    bench = f"{tool} bench --endpoint {get_address(0)} --seed 7 --timeout 2h --connections 2 --rows {options.rows} --shards 1"
    start_process("load", f"{bench} --load-part 1/1")
    processes["load"].wait()
    # The first count can time out while the replicas still load the new rows.
    for _ in range(5):
        traffic = f"--search-rate {options.search_rate} --write-rate 833"
        start_process(
            "bench", f"{bench} --reuse-load --warmup 1s --baseline 2h {traffic}"
        )
        if wait_for_traffic():
            break
    else:
        raise RuntimeError(f"the traffic has not started; see {state}/bench.log")
    conditions = {
        "latency_p50_ms": 15,
        "latency_p99_ms": 120,
        "connection_mib_per_second": 80,
    }
    send_request(get_address(1), "/_emulator", conditions, "PUT")
    send_long_searches()


def measure_read_microseconds(seconds: float) -> int:
    """Returns the mean execution time of the reads of query-1 in the next seconds."""
    totals = []
    for delay in (0, seconds):
        time.sleep(delay)
        lines = send_request(get_node_address("query-1", 1), "/metrics").splitlines()
        names = ("segue_query_reads_total", "segue_query_read_seconds_total")
        totals.append(
            [
                sum(float(line.split()[-1]) for line in lines if line.startswith(name))
                for name in names
            ]
        )
    return round(
        1e6 * (totals[1][1] - totals[0][1]) / max(totals[1][0] - totals[0][0], 1)
    )


def list_small_p99s() -> list[str]:
    """Returns the p99 of each 2 s of the searches of a second, small collection, which the first call starts."""
    if "small" not in processes:
        tool = options.bin_directory / "segue-dev"
        flags = f"--seed 8 --rows 200000 --shards 1 --warmup 1s --baseline 2h --search-rate {options.search_rate}"
        start_process(
            "small",
            f"{tool} bench --endpoint {get_address(0)} {flags} --write-rate 100",
        )
        time.sleep(20)
    lines = (state / "small.log").read_text().splitlines()
    return [line.split("p99")[1].split()[0] for line in lines if " baseline " in line]


def measure_load(mode: str, binary: Path) -> str:
    window_count = len(list_small_p99s()) if mode.endswith("beside") else 0
    stop_process("query-1", signal.SIGKILL if mode == "crash" else signal.SIGTERM)
    if mode == "crash":
        stop_process("query-2")
    if mode.startswith("download"):
        shutil.rmtree(options.cache_directory)
    start_time = time.time()
    start_node("query-1", binary)
    process_id = processes["query-1"].pid
    if options.profile:
        start_process(
            "perf", f"perf record -g -F 499 -o {state}/perf.data -p {process_id}"
        )
    wait_until_serving("query-1")
    seconds = time.time() - start_time
    ticks = (
        Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
    )
    peak_kib = (
        Path(f"/proc/{process_id}/status").read_text().split("RssAnon:")[1].split()[0]
    )
    if options.profile:
        stop_process("perf", signal.SIGINT)
    read_times = ""
    if mode == "crash":
        read_times = "/" + ",".join(
            str(measure_read_microseconds(seconds)) for seconds in (1, 2, 2, 2)
        )
        start_node("query-2", binary)
        wait_until_serving("query-2")
    time.sleep(1)
    if mode.endswith("beside"):
        read_times = "/" + ",".join(list_small_p99s()[window_count - 1 :])
    return f"{seconds:.2f}/{sum(map(int, ticks)) / 100:.1f}/{int(peak_kib) / 2**20:.1f}{read_times}"


state.mkdir(parents=True)
try:
    start_cluster()
    results: dict[str, list[str]] = {case: [] for case in options.cases}
    for is_beside, repeat in itertools.product((False, True), range(options.repeats)):
        for case, values in results.items():
            case_mode, case_binary = case.split(":")
            if case_mode.endswith("beside") == is_beside and not (
                case_mode.startswith("download") and repeat
            ):
                values.append(measure_load(case_mode, Path(case_binary)))
    print((state / "bench.log").read_text().splitlines()[-1])
    print(
        "seconds from exec to serving / CPU seconds / GiB of anonymous memory / µs per read until 1, 3, 5, 7 s"
    )
    for case, values in results.items():
        print(case.split(":")[0], Path(case).name, *values)
finally:
    for process_name in processes:
        stop_process(process_name)
