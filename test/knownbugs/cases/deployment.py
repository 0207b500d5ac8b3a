"""A cluster whose processes are children of the script, as under a supervisor, and a checked REST load without retries."""

import collections
import contextlib
import http.client
import json
import os
import pathlib
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

import numpy as np
from pymilvus import MilvusClient


class Deployment:
    """Starts the store emulator, etcd and a balancer. sys.argv is BIN_DIRECTORY BASE_PORT."""

    MAX_PROXY_COUNT = 8

    def __init__(self, etcd_endpoints=None):
        self.bin_directory, self.base_port = (
            pathlib.Path(sys.argv[1]).resolve(),
            int(sys.argv[2]),
        )
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="segue-"))
        self.bucket_directory = self.directory / "store/segue"
        self.has_own_etcd, self.etcd_endpoints = (
            not etcd_endpoints,
            etcd_endpoints or self.get_address(2),
        )
        self.processes, self.nodes, self.role_flags, self.start_time = (
            {},
            {},
            collections.defaultdict(list),
            time.time(),
        )
        self.port_lock, self.next_slot = threading.Lock(), 0

    def get_address(self, offset):
        return f"127.0.0.1:{self.base_port + offset}"

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        dev_binary = self.bin_directory / "segue-dev"
        self.start_process(
            "store",
            [
                dev_binary,
                "serve-store",
                "--listen",
                self.get_address(1),
                "--dir",
                self.directory / "store",
                "--bucket",
                "segue",
                "--access-key",
                "segue",
                "--secret-key",
                "segue-test-secret",
            ],
        )
        if self.has_own_etcd:
            self.start_etcd()
        proxy_flags = [
            f"--proxy={self.get_address(10 + 2 * index)}={self.get_address(11 + 2 * index)}"
            for index in range(self.MAX_PROXY_COUNT)
        ]
        self.start_process(
            "balancer",
            [
                dev_binary,
                "serve-balancer",
                "--listen",
                self.get_address(0),
                *proxy_flags,
            ],
        )
        return self

    def __exit__(self, *_):
        for process in list(self.processes.values()):
            process.kill()
        for process in list(self.processes.values()):
            process.wait()
        if os.environ.get("SEGUE_LOG_COPY_DIRECTORY"):
            target = pathlib.Path(os.environ["SEGUE_LOG_COPY_DIRECTORY"]) / str(
                self.base_port
            )
            shutil.rmtree(target, ignore_errors=True)
            target.mkdir(parents=True)
            [shutil.copy(path, target) for path in self.directory.glob("*.log")]
        shutil.rmtree(self.directory, ignore_errors=True)

    def print_event(self, *values):
        print(f"[{time.time() - self.start_time:6.1f}]", *values, flush=True)

    def start_process(self, process_id, command):
        environment = {
            **os.environ,
            "AWS_EC2_METADATA_DISABLED": "true",
            "GOMAXPROCS": "4",
        }
        with open(self.directory / f"{process_id}.log", "ab") as log_file:
            self.processes[process_id] = subprocess.Popen(
                list(map(str, command)),
                stdout=log_file,
                stderr=log_file,
                env=environment,
            )

    def start_etcd(self, is_empty=False):
        if is_empty:
            shutil.rmtree(self.directory / "etcd", ignore_errors=True)
        self.start_process(
            "etcd",
            [
                self.bin_directory / "segue-dev",
                "serve-etcd",
                "--listen",
                self.get_address(2),
                "--peer-listen",
                self.get_address(3),
                "--dir",
                self.directory / "etcd",
            ],
        )

    def start_node(
        self,
        node_id,
        generation=None,
        bin_directory=None,
        flags=None,
        changes_address=False,
    ):
        """Starts the node ROLE-NUMBER. Omitted parameters keep their values from its previous start."""
        role = node_id.rsplit("-", 1)[0]
        with self.port_lock:
            node = self.nodes.setdefault(
                node_id,
                {
                    "role": role,
                    "generation": 2,
                    "bin_directory": self.bin_directory,
                    "flags": [],
                },
            )
            node.update(
                {
                    key: value
                    for key, value in {
                        "generation": generation,
                        "bin_directory": bin_directory,
                        "flags": flags,
                    }.items()
                    if value is not None
                }
            )
            while "slot" not in node or changes_address:
                self.next_slot = (self.next_slot + 1) % 50
                if all(
                    other.get("slot") != self.next_slot for other in self.nodes.values()
                ):
                    node["slot"], changes_address = self.next_slot, False
            if role in ("proxy", "standalone"):
                node.setdefault(
                    "public_offset",
                    10
                    + 2
                    * sum("public_offset" in other for other in self.nodes.values()),
                )
        node["http_address"] = self.get_address(
            node["public_offset"] + 1
            if "public_offset" in node
            else 101 + 2 * node["slot"]
        )
        command = [
            pathlib.Path(node["bin_directory"])
            / ("segue" if node["generation"] == 2 else "segue-gen1"),
            role,
            "--id",
            node_id,
            "--listen",
            self.get_address(100 + 2 * node["slot"]),
            "--http-listen",
            node["http_address"],
            "--cache-dir",
            self.directory / node_id,
            "--s3-endpoint",
            "http://" + self.get_address(1),
            "--s3-bucket",
            "segue",
            "--s3-access-key",
            "segue",
            "--s3-secret-key",
            "segue-test-secret",
        ]
        if "--etcd" not in node["flags"]:
            command += ["--etcd", self.etcd_endpoints]
        if "public_offset" in node:
            command += ["--public-listen", self.get_address(node["public_offset"])]
        self.start_process(
            node_id,
            command + self.role_flags["all"] + self.role_flags[role] + node["flags"],
        )

    def start_cluster(self, generation=2, bin_directory=None, **node_counts):
        node_counts = {
            "coordinator": 2,
            "proxy": 2,
            "query": 2,
            "data": 2,
            "stream" if generation == 2 else "index": 2,
            **node_counts,
        }
        for role, count in node_counts.items():
            for number in range(1, count + 1):
                self.start_node(f"{role}-{number}", generation, bin_directory)
        self.wait_until_healthy()

    def is_running(self, process_id):
        return self.processes[process_id].poll() is None

    def list_running_nodes(self, *roles):
        return [
            node_id
            for node_id, node in self.nodes.items()
            if (not roles or node["role"] in roles) and self.is_running(node_id)
        ]

    def send_signal(self, process_id, signal_number):
        self.processes[process_id].send_signal(signal_number)

    def kill_process(self, process_id):
        self.processes[process_id].kill()
        self.processes[process_id].wait()

    def run_ctl(self, *arguments, timeout_seconds=60, port=None):
        command = [
            self.bin_directory / "seguectl",
            "--endpoint",
            f"127.0.0.1:{port or self.base_port}",
            "--timeout",
            f"{timeout_seconds}s",
            *arguments,
        ]
        return subprocess.run(
            list(map(str, command)), check=False, capture_output=True, text=True
        )

    def check_bucket(self, *flags):
        return subprocess.run(
            [
                str(self.bin_directory / "seguectl"),
                "check",
                *flags,
                "--s3-endpoint",
                "http://" + self.get_address(1),
                "--s3-bucket",
                "segue",
                "--s3-access-key",
                "segue",
                "--s3-secret-key",
                "segue-test-secret",
            ],
            check=False,
            capture_output=True,
            text=True,
            env={**os.environ, "AWS_EC2_METADATA_DISABLED": "true"},
        )

    def get_status(self, timeout_seconds=10):
        result = self.run_ctl("status", "--json", timeout_seconds=timeout_seconds)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def get_leader(self):
        return next(
            node["id"]
            for node in self.wait_for_status(
                lambda status: any(node["leader"] for node in status["nodes"])
            )["nodes"]
            if node["leader"]
        )

    def wait_for_status(self, condition, timeout_seconds=60):
        deadline, status = time.time() + timeout_seconds, None
        while time.time() < deadline:
            if (status := self.get_status()) and condition(status):
                return status
            time.sleep(0.3)
        result = self.run_ctl("status", timeout_seconds=3)
        raise TimeoutError(
            f"the condition is false after {timeout_seconds} s:\n{result.stdout}{result.stderr}"
        )

    def wait_until_healthy(self, timeout_seconds=60):
        return self.wait_for_status(
            lambda status: (
                status["serving"]
                and not status["under_replicated_shard_count"]
                and {node["id"] for node in status["nodes"] if node["ready"]}
                >= set(self.list_running_nodes())
            ),
            timeout_seconds,
        )

    def set_store_conditions(self, **conditions):
        connection = http.client.HTTPConnection(
            "127.0.0.1", self.base_port + 1, timeout=10
        )
        connection.request("PUT", "/_emulator", json.dumps(conditions))
        connection.getresponse().read()
        connection.close()

    def create_client(self, port=None):
        return MilvusClient(
            f"http://127.0.0.1:{port or self.base_port}", dedicated=True
        )

    def restart_nodes(
        self,
        node_ids,
        retired_roles=(),
        timeout_seconds=90,
        delay_seconds=0,
        **start_options,
    ):
        """Sends SIGTERM to all nodes, starts each when it has exited, and returns the IDs that have not exited."""
        waiting, deadline, exit_times = set(node_ids), time.time() + timeout_seconds, {}
        [self.send_signal(node_id, signal.SIGTERM) for node_id in node_ids]
        while waiting and time.time() < deadline:
            for node_id in [
                node_id for node_id in waiting if not self.is_running(node_id)
            ]:
                if (
                    time.time() - exit_times.setdefault(node_id, time.time())
                    >= delay_seconds
                ):
                    waiting.remove(node_id)
                    if self.processes[node_id].returncode:
                        self.print_event(
                            node_id,
                            "exited with status",
                            self.processes[node_id].returncode,
                        )
                    if self.nodes[node_id]["role"] not in retired_roles:
                        self.start_node(node_id, **start_options)
            time.sleep(0.02)
        return waiting


def call_rest(port, path, body, timeout_seconds=15):
    """Returns (data, None), or (None, the error's text)."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    try:
        connection.request(
            "POST",
            "/v2/vectordb/" + path,
            json.dumps(body),
            {"Content-Type": "application/json", "Connection": "close"},
        )
        response = json.loads(connection.getresponse().read())
        return (
            (response.get("data"), None)
            if response.get("code") == 0
            else (None, f"{response.get('code')} {response.get('message')}"[:240])
        )
    except (OSError, ValueError, http.client.HTTPException) as error:
        return None, repr(error)[:240]
    finally:
        connection.close()


class CheckedLoad:
    """Searches and counts static rows, while each writer upserts, deletes and strongly reads its own keys."""

    DIMENSION = 16

    def __init__(
        self,
        deployment,
        collection="items",
        row_count=6000,
        shard_count=4,
        writer_count=2,
        **collection_options,
    ):
        self.deployment, self.collection, self.row_count, self.writer_count = (
            deployment,
            collection,
            row_count,
            writer_count,
        )
        self.port, self.counts, self.failures, self.violations, self.max_seconds = (
            deployment.base_port,
            collections.Counter(),
            [],
            [],
            collections.Counter(),
        )
        self.vectors = np.random.default_rng(1).standard_normal(
            (row_count, self.DIMENSION), dtype=np.float32
        )
        self.possible_versions, self.stop_event, self.threads = (
            {},
            threading.Event(),
            [],
        )
        client = deployment.create_client()
        client.create_collection(
            collection,
            dimension=self.DIMENSION,
            metric_type="L2",
            num_shards=shard_count,
            **collection_options,
        )
        for start in range(0, row_count, 5000):
            client.insert(
                collection,
                [
                    {"id": key, "vector": self.vectors[key], "version": 0}
                    for key in range(start, min(start + 5000, row_count))
                ],
            )
        client.flush(collection)
        client.close()

    def call(self, kind, path, **body):
        start_time = time.time()
        data, error = call_rest(
            self.port, "entities/" + path, {"collectionName": self.collection, **body}
        )
        self.counts[kind] += 1
        self.max_seconds[kind] = max(
            self.max_seconds[kind], round(time.time() - start_time, 2)
        )
        if error:
            self.failures.append(
                (round(start_time - self.deployment.start_time, 1), kind, error)
            )
            time.sleep(0.05)
        return data, error

    def add_violation(self, text):
        self.violations.append(text)
        if len(self.violations) < 5:
            self.deployment.print_event("VIOLATION", text)

    def run_reader(self, level):
        while not self.stop_event.wait(0.02) and time.time() < self.deadline:
            key = random.randrange(self.row_count)
            hits, error = self.call(
                "search",
                "search",
                data=[self.vectors[key].tolist()],
                limit=10,
                consistencyLevel=level,
            )
            if not error and (
                len({hit["id"] for hit in hits}) != 10 or int(hits[0]["id"]) != key
            ):
                self.add_violation(f"search for {key} returned {hits}")
            rows, error = self.call(
                "count",
                "query",
                filter=f"id < {self.row_count}",
                outputFields=["count(*)"],
                consistencyLevel=level,
            )
            if not error and rows[0]["count(*)"] != self.row_count:
                self.add_violation(f"count is {rows}")

    def check_keys(self, keys):
        rows, error = self.call(
            "get",
            "query",
            filter=f"id in {list(keys)}",
            outputFields=["version"],
            consistencyLevel="Strong",
            limit=1000,
        )
        if not error:
            versions = {int(row["id"]): row["version"] for row in rows}
            for key in keys:
                if len(versions) != len(rows) or versions.get(
                    key
                ) not in self.possible_versions.get(key, {None}):
                    self.add_violation(
                        f"key {key} has version {versions.get(key)}, expected one of {self.possible_versions.get(key)}"
                    )
        return error

    def run_writer(self, index):
        keys, version = range(10**7 * (index + 1), 10**7 * (index + 1) + 100), 0
        while not self.stop_event.wait(0.02) and time.time() < self.deadline:
            chosen, version = random.sample(keys, 4), version + 1
            if random.random() < 0.3:
                written, error = (
                    None,
                    self.call("write", "delete", filter=f"id in {chosen}")[1],
                )
            else:
                rows = [
                    {
                        "id": key,
                        "vector": [random.gauss(0, 1) for _ in range(self.DIMENSION)],
                        "version": version,
                    }
                    for key in chosen
                ]
                written, error = version, self.call("write", "upsert", data=rows)[1]
            for key in chosen:
                self.possible_versions[key] = (
                    self.possible_versions.get(key, {None}) | {written}
                    if error
                    else {written}
                )
            self.check_keys(keys)

    def start(self):
        self.deadline = time.time() + 1200
        self.stop_event.clear()
        self.threads = [
            threading.Thread(target=self.run_reader, args=(level,), daemon=True)
            for level in ("Strong", "Bounded")
        ]
        self.threads += [
            threading.Thread(target=self.run_writer, args=(index,), daemon=True)
            for index in range(self.writer_count)
        ]
        [thread.start() for thread in self.threads]
        return self

    def stop(self):
        self.stop_event.set()
        [thread.join() for thread in self.threads]

    def print_summary(self, label):
        """Prints and resets the counters, and returns the failures since the previous call."""
        failures, self.failures = self.failures, []
        self.deployment.print_event(
            label,
            dict(self.counts),
            "max seconds",
            dict(self.max_seconds),
            "failures",
            len(failures),
            "violations",
            len(self.violations),
        )
        groups = collections.defaultdict(list)
        for start_time, kind, error in failures:
            groups[
                kind,
                "".join(character for character in error if not character.isdigit())[
                    :70
                ],
            ].append((start_time, error))
        for (kind, _), members in list(groups.items())[:6]:
            print(
                f"           {len(members)} x {kind} from {members[0][0]} to {members[-1][0]} s: {members[0][1]}",
                flush=True,
            )
        self.counts, self.max_seconds = collections.Counter(), collections.Counter()
        return failures


class TcpRelay:
    """Forwards listen_port to target_port on loopback. While is_cut is set, it closes every connection."""

    def __init__(self, listen_port, target_port):
        self.target_port, self.is_cut, self.sockets, self.latency_seconds = (
            target_port,
            False,
            set(),
            0,
        )
        self.connection_bytes_per_second = float("inf")
        self.listener = socket.create_server(("127.0.0.1", listen_port), backlog=256)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def connect_target(self, client):
        if self.is_cut:
            raise ConnectionRefusedError
        return socket.create_connection(("127.0.0.1", self.target_port))

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = self.connect_target(client)
            except OSError:
                client.close()
                continue
            self.sockets |= {client, server}
            for source, target in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.copy_bytes,
                    args=(source, target, source is server),
                    daemon=True,
                ).start()

    def copy_bytes(self, source, target, is_response):
        with contextlib.suppress(OSError):
            while data := source.recv(32768):
                if is_response:
                    time.sleep(
                        self.latency_seconds
                        + len(data) / self.connection_bytes_per_second
                    )
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
        self.sockets.discard(source)
        source.close()

    def cut_connections(self):
        self.is_cut = True
        for connection in list(self.sockets):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class DialRelay(TcpRelay):
    """A --dial-proxy for loopback. route_port returns the port to connect to, or None for an unreachable one."""

    def __init__(self, listen_port):
        self.route_port, self.requested_ports = lambda port: port, {}
        super().__init__(listen_port, None)

    def connect_target(self, client):
        header = b""
        while not header.endswith(b"\r\n\r\n"):
            if not (byte := client.recv(1)):
                raise ConnectionResetError
            header += byte
        port = self.requested_ports[client] = int(header.split()[1].split(b":")[1])
        if self.route_port(port) is None:
            raise ConnectionRefusedError
        server = socket.create_connection(("127.0.0.1", self.route_port(port)))
        client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        return server

    def close_rerouted_connections(self):
        for client, port in list(self.requested_ports.items()):
            with contextlib.suppress(OSError):
                if self.route_port(port) != port:
                    client.shutdown(socket.SHUT_RDWR)
