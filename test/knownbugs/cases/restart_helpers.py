"""Query nodes on distinct loopback hosts, an open-loop search load, a CPU limiter and relays."""

import collections
import contextlib
import datetime
import http.client
import json
import os
import pathlib
import re
import shutil
import socket
import subprocess
import sys
import threading
import time
import urllib.request

import grpc
import numpy as np
from deployment import Deployment, TcpRelay
from pymilvus.grpc_gen import common_pb2, milvus_pb2

IS_CONTROL = "control" in sys.argv[3:]


def wait_until(condition, timeout_seconds, interval_seconds=0.1):
    """Returns the first true result of condition, or None after timeout_seconds."""
    deadline = time.time() + timeout_seconds
    while time.time() < deadline:
        if result := condition():
            return result
        time.sleep(interval_seconds)


def require(value, message):
    if not value:
        raise RuntimeError(message)
    return value


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


class RestartDeployment(Deployment):
    """Query node N listens on 127.0.0.(N+1), because the capacity rule exempts the nodes of one host."""

    def __init__(self, query_core_count=4):
        super().__init__()
        self.query_core_count = query_core_count
        self.role_flags["all"] += ["--log-count", "1"]

    def start_process(self, process_id, command):
        command, core_count = list(map(str, command)), 4
        if process_id.startswith("query-"):
            index, core_count = command.index("--listen") + 1, self.query_core_count
            command[index] = command[index].replace(
                "127.0.0.1", f"127.0.0.{int(process_id.split('-')[1]) + 1}"
            )
        environment = {
            **os.environ,
            "AWS_EC2_METADATA_DISABLED": "true",
            "GOMAXPROCS": str(core_count),
        }
        with open(self.directory / f"{process_id}.log", "ab") as log_file:
            self.processes[process_id] = subprocess.Popen(
                command,
                stdout=log_file,
                stderr=log_file,
                env=environment,
                start_new_session=True,
            )

    def read_events(self, id_prefix, message, since_time=0):
        """Returns the log records whose msg contains message, in order. Their time is in Unix seconds."""
        events = []
        for path in self.directory.glob(id_prefix + "*.log"):
            for line in path.read_text(errors="replace").splitlines():
                with contextlib.suppress(ValueError):
                    if (
                        message in line
                        and message in (event := json.loads(line))["msg"]
                    ):
                        events.append(
                            {
                                **event,
                                "time": datetime.datetime.fromisoformat(
                                    event["time"]
                                ).timestamp(),
                            }
                        )
        return sorted(
            (event for event in events if event["time"] >= since_time),
            key=lambda event: event["time"],
        )

    def read_metrics(self, node_id):
        try:
            text = (
                urllib.request.urlopen(
                    f"http://{self.nodes[node_id]['http_address']}/metrics", timeout=5
                )
                .read()
                .decode()
            )
        except (OSError, http.client.HTTPException):
            return {}
        return {
            line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
            for line in text.splitlines()
            if line.startswith("segue_")
        }

    def sum_metric(self, node_id, *name_parts):
        return sum_series(self.read_metrics(node_id), *name_parts)

    def read_cpu_seconds(self, node_id):
        fields = (
            pathlib.Path(f"/proc/{self.processes[node_id].pid}/stat")
            .read_text()
            .rsplit(")", 1)[1]
            .split()
        )
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def get_collection(self, name):
        return next(
            collection
            for collection in self.wait_for_status(bool)["collections"]
            if collection["name"] == name
        )

    def wipe_cache(self, node_id):
        shutil.rmtree(self.directory / node_id, ignore_errors=True)

    def import_rows(
        self, collection, row_count, dimension, shard_count=1, number_field_count=1
    ):
        """Imports the fields id, vector and number_0, number_1, ..., and waits until the collection is indexed."""
        import pyarrow
        import pyarrow.parquet

        generator = np.random.default_rng(1)
        vectors = generator.standard_normal((256, dimension), dtype=np.float32)[
            generator.integers(0, 256, row_count)
        ]
        vectors += 0.4 * generator.standard_normal(
            (row_count, dimension), dtype=np.float32
        )
        columns = {
            "id": np.arange(row_count),
            "vector": pyarrow.FixedSizeListArray.from_arrays(
                vectors.ravel(), dimension
            ),
        }
        columns.update(
            {
                f"number_{index}": generator.integers(0, 10**9, row_count)
                for index in range(number_field_count)
            }
        )
        path = self.directory / f"{collection}.parquet"
        pyarrow.parquet.write_table(
            pyarrow.table(columns),
            path,
            compression="none",
            use_dictionary=False,
            row_group_size=50000,
        )
        result = self.run_ctl(
            "import",
            path,
            "--collection",
            collection,
            "--create",
            "--metric",
            "L2",
            "--shards",
            shard_count,
            timeout_seconds=240,
        )
        require(result.returncode == 0, result.stderr[-400:])
        path.unlink()
        self.create_client().flush(collection)
        for _ in range(4):
            time.sleep(1)
            self.wait_for_status(
                lambda status: (
                    not status["running_task_count"]
                    and not status["pending_index_row_count"]
                ),
                240,
            )
        self.wait_until_healthy()
        return vectors[:1000].copy()


def sum_series(metrics, *name_parts):
    return sum(
        value
        for name, value in metrics.items()
        if all(part in name for part in name_parts)
    )


class SearchLoad:
    """Sends rate searches per second over gRPC, whatever their latency, without retries and for at most 10 minutes."""

    def __init__(
        self,
        port,
        collection,
        vectors,
        rate,
        query_count=1,
        filters=("",),
        parameters=None,
        timeout_seconds=10,
    ):
        self.rate, self.timeout_seconds, self.counts, self.errors = (
            rate,
            timeout_seconds,
            collections.Counter(),
            collections.Counter(),
        )
        self.requests = []
        for index in range(48):
            values = [
                vectors[(index * query_count + offset) % len(vectors)].tobytes()
                for offset in range(query_count)
            ]
            group = common_pb2.PlaceholderGroup(
                placeholders=[
                    common_pb2.PlaceholderValue(tag="$0", type=101, values=values)
                ]
            )
            options = {
                "anns_field": "vector",
                "topk": "10",
                "params": json.dumps(parameters or {}),
            }
            self.requests.append(
                milvus_pb2.SearchRequest(
                    collection_name=collection,
                    dsl=filters[index % len(filters)],
                    dsl_type=1,
                    placeholder_group=group.SerializeToString(),
                    nq=query_count,
                    consistency_level=2,
                    search_params=[
                        common_pb2.KeyValuePair(key=key, value=value)
                        for key, value in options.items()
                    ],
                ).SerializeToString()
            )
        self.channel = grpc.insecure_channel(
            f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)]
        )
        self.search = self.channel.unary_unary(
            "/milvus.proto.milvus.MilvusService/Search",
            response_deserializer=milvus_pb2.SearchResults.FromString,
        )
        start_thread(self.send_searches)

    def send_searches(self):
        next_time, deadline = time.time(), time.time() + 600
        while self.rate is not None and time.time() < deadline:
            if rate := self.rate:
                self.counts["sent"] += 1
                self.search.future(
                    self.requests[self.counts["sent"] % 48],
                    timeout=self.timeout_seconds,
                ).add_done_callback(self.record_result)
            next_time = max(next_time + 1 / (rate or 20), time.time() - 0.5)
            time.sleep(max(next_time - time.time(), 0))

    def record_result(self, future):
        error = (
            future.exception().details()
            if future.exception()
            else future.result().status.reason
        )
        self.counts["failed" if error else "answered"] += 1
        if error:
            self.errors[re.sub(r"\d+", "N", error)[:150]] += 1

    def stop(self):
        self.rate = None
        wait_until(
            lambda: (
                self.counts["sent"] == self.counts["failed"] + self.counts["answered"]
            ),
            self.timeout_seconds + 2,
        )

    def calibrate_rate(self, deployment, node_ids, core_count, max_rate=2000):
        """Sets the rate at which the processes of node_ids use core_count cores together."""
        for _ in range(3):
            start_time, start_seconds = (
                time.time(),
                sum(map(deployment.read_cpu_seconds, node_ids)),
            )
            time.sleep(2.5)
            used_cores = (
                sum(map(deployment.read_cpu_seconds, node_ids)) - start_seconds
            ) / (time.time() - start_time)
            self.rate = min(
                self.rate * min(core_count / max(used_cores, 0.01), 4), max_rate
            )
        require(self.counts["answered"], f"no search was answered: {dict(self.errors)}")


LIMITER_SOURCE = """
import os, random, signal, sys, time
descriptor, running_fraction, deadline = os.pidfd_open(int(sys.argv[1])), float(sys.argv[2]), time.time() + 600
while time.time() < deadline:
    signal.pidfd_send_signal(descriptor, signal.SIGCONT)
    start_time = time.time()
    time.sleep(random.expovariate(1 / 0.002))
    signal.pidfd_send_signal(descriptor, signal.SIGSTOP)
    time.sleep(min((time.time() - start_time) * (1 / running_fraction - 1), 0.05))
signal.pidfd_send_signal(descriptor, signal.SIGCONT)
"""


def limit_cpu(deployment, node_id, running_fraction):
    """Stops the node's process at random times for a few milliseconds, as a hypervisor does that steals CPU time."""
    deployment.start_process(
        f"limiter-{node_id}",
        [
            sys.executable,
            "-c",
            LIMITER_SOURCE,
            deployment.processes[node_id].pid,
            running_fraction,
        ],
    )


class StoreRelay(TcpRelay):
    """One node's link to the store. get_keys has the key of each GET, and get_rate(key) returns the bytes per second of its response."""

    def __init__(self, deployment, port_offset):
        self.get_keys, self.get_rate, self.current_keys, self.response_bytes = (
            [],
            lambda key: float("inf"),
            {},
            0,
        )
        self.flags = ["--s3-endpoint", "http://" + deployment.get_address(port_offset)]
        super().__init__(deployment.base_port + port_offset, deployment.base_port + 1)

    def copy_bytes(self, source, target, is_response):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if is_response:
                    key = self.current_keys.get(source, "")
                    wait_until(lambda key=key: self.get_rate(key), 120, 0.02)
                    time.sleep(len(data) / (self.get_rate(key) or float("inf")))
                    self.response_bytes += len(data)
                elif match := re.match(
                    rb"([A-Z]+) /segue/?([^ ?]*)\S* HTTP/1.1\r\n", data
                ):
                    self.current_keys[target] = (
                        match[2].decode() if match[1] == b"GET" else ""
                    )
                    self.get_keys.append(self.current_keys[target])
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
        self.sockets.discard(source)
        source.close()


def is_data_file(key):
    return "/data/" in key


def measure_reads(deployment, node_ids, duration_seconds):
    """Returns, by node ID, the reads per second, the milliseconds per read and the used cores."""

    def read_totals(node_id):
        metrics = deployment.read_metrics(node_id)
        return np.array(
            [
                time.time(),
                sum_series(metrics, "query_reads_total"),
                sum_series(metrics, "query_read_seconds"),
                deployment.read_cpu_seconds(node_id),
            ]
        )

    start_totals = {node_id: read_totals(node_id) for node_id in node_ids}
    time.sleep(duration_seconds)
    increases = {
        node_id: (read_totals(node_id) - start_totals[node_id]).tolist()
        for node_id in node_ids
    }
    return {
        node_id: {
            "rate": round(count / elapsed),
            "read_ms": round(1000 * read_seconds / max(count, 1), 2),
            "cores": round(cpu_seconds / elapsed, 2),
        }
        for node_id, (elapsed, count, read_seconds, cpu_seconds) in increases.items()
    }


def limit_measured_peer(deployment, load, restarting_id, peer_id):
    """Limits the peer to 0.15 cores, and raises the load until it has the 50 reads per second from which the leader measures it."""
    limit_cpu(deployment, peer_id, 0.15)
    for _ in range(6):
        time.sleep(1)
        reads = measure_reads(deployment, [restarting_id, peer_id], 2.5)
        if reads[peer_id]["rate"] >= 90 or reads[restarting_id]["cores"] > 0.5:
            break
        load.rate *= 1.15
    require(
        reads[peer_id]["rate"] >= 60,
        f"{peer_id} gets too few reads to be measured: {reads}",
    )
