"""A Deployment that runs any release in any generation, and serves as the --restart-command of seguectl."""

import collections
import contextlib
import http.client
import http.server
import os
import pathlib
import signal
import subprocess
import sys
import threading
import time

from deployment import Deployment
from pymilvus import MilvusClient

TOKENS = {
    "node": "node-token-0123456789",
    "application": "application-token-0123456789",
    "operator": "operator-token-0123456789",
}


def get_release_directory(release):
    if release == "current":
        return pathlib.Path(sys.argv[1]).resolve()
    return pathlib.Path(os.environ["SEGUE_RELEASES_DIRECTORY"]) / release / "bin"


class SupervisedDeployment(Deployment):
    """Generation 1 runs segue-gen1, and any other one runs segue, as the restart command of docs/operations/upgrade.md does.

    With limits_generation, generation 2 of a release that has --max-generation gets that flag."""

    def __init__(self, has_tokens=False, limits_generation=False):
        super().__init__()
        self.has_tokens, self.limits_generation, self.target_release = (
            has_tokens,
            limits_generation,
            "current",
        )
        self.restart_events, self.node_locks, self.is_closed = (
            [],
            collections.defaultdict(threading.Lock),
            False,
        )

    def __enter__(self):
        super().__enter__()
        if self.has_tokens:
            for kind, token in TOKENS.items():
                (self.directory / kind).write_text(token)
                self.role_flags["all" if kind == "node" else "proxy"].append(
                    f"--{kind}-token-file={self.directory / kind}"
                )
        deployment = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                action, node_id, generation = self.path.strip("/").split("/")
                deployment.apply_action(action, node_id, int(generation))
                self.send_response(200)
                self.end_headers()

            def log_message(self, *_):
                pass

        self.server = http.server.ThreadingHTTPServer(
            ("127.0.0.1", self.base_port + 5), Handler
        )
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *arguments):
        self.is_closed = True
        super().__exit__(*arguments)

    def start_process(self, process_id, command):
        if not self.is_closed:
            super().start_process(process_id, command)

    def start_release(self, node_id, release, generation, flags=None):
        flags = [
            flag
            for flag in (
                self.nodes.get(node_id, {}).get("flags", []) if flags is None else flags
            )
            if not flag.startswith("--max-generation")
        ]
        if (
            generation == 2
            and self.limits_generation
            and release in ("current", "7225549")
        ):
            flags.append("--max-generation=2")
        self.start_node(
            node_id, min(generation, 2), get_release_directory(release), flags
        )
        self.nodes[node_id].update(release=release, requested_generation=generation)

    def start_release_cluster(self, release, generation, **node_counts):
        self.node_counts = {
            "coordinator": 2,
            "proxy": 2,
            "query": 2,
            "data": 2,
            "stream": 2,
            "index": 2,
            **node_counts,
        }
        for role, count in self.node_counts.items():
            for number in range(
                1,
                count + 1 if role != ("stream" if generation == 1 else "index") else 0,
            ):
                self.start_release(f"{role}-{number}", release, generation)
        self.wait_until_healthy()

    def apply_action(self, action, node_id, generation, release=None):
        self.restart_events.append((action, node_id, generation))
        with self.node_locks[node_id]:
            if node_id in self.processes and self.is_running(node_id):
                self.send_signal(node_id, signal.SIGTERM)
                try:
                    self.processes[node_id].wait(90)
                except subprocess.TimeoutExpired:
                    self.print_event(node_id, "has not exited 90 s after SIGTERM")
                    self.kill_process(node_id)
            if action == "restart":
                self.start_release(node_id, release or self.target_release, generation)

    def get_rollout_flags(self):
        path = self.directory / "inventory"
        path.write_text(
            "".join(
                f"{role}-{number} {role}\n"
                for role, count in self.node_counts.items()
                for number in range(1, count + 1)
            )
        )
        return [
            "--inventory",
            path,
            "--restart-command",
            f"curl -sf --noproxy '*' http://{self.get_address(5)}/$ACTION/$NODE_ID/$GENERATION",
        ]

    def get_ctl_command(
        self, *arguments, timeout_seconds=60, port=None, release="current"
    ):
        token_flags = ["--token", TOKENS["operator"]] if self.has_tokens else []
        command = [
            get_release_directory(release) / "seguectl",
            "--endpoint",
            f"127.0.0.1:{port or self.base_port}",
            "--timeout",
            f"{timeout_seconds}s",
            *token_flags,
            *arguments,
        ]
        return list(map(str, command))

    def run_ctl(self, *arguments, **options):
        return subprocess.run(
            self.get_ctl_command(*arguments, **options),
            check=False,
            capture_output=True,
            text=True,
            stdin=subprocess.DEVNULL,
        )

    def print_ctl(self, *arguments, line_count=4, **options):
        start_time = time.time()
        result = self.run_ctl(*arguments, **options)
        lines = (result.stdout + result.stderr).strip().splitlines()[-line_count:]
        names = [
            str(argument)
            for argument in arguments
            if not str(argument).startswith(
                ("/", "curl", "--inventory", "--restart-command")
            )
        ]
        self.print_event(
            "seguectl",
            *names,
            f"-> {result.returncode} in {time.time() - start_time:.1f} s",
            *("\n            " + line[:300] for line in lines),
        )
        return result

    def create_client(self, port=None, **options):
        if self.has_tokens and "user" not in options:
            options.setdefault("token", TOKENS["operator"])
        return MilvusClient(
            f"http://127.0.0.1:{port or self.base_port}", dedicated=True, **options
        )

    def get_proxy_port(self, node_id):
        return self.base_port + self.nodes[node_id]["public_offset"]

    def read_log(self, node_id):
        return (self.directory / f"{node_id}.log").read_text(errors="replace")


def list_record_versions(data):
    """Returns the format versions of the records of a log chunk."""
    import struct

    if data[:6] != b"SEGU\x06\x00":
        return set()
    (index_length,) = struct.unpack_from("<I", data, 24)
    request_count, section_count = struct.unpack_from("<II", data, 56)
    offset, versions = 32 + index_length, set()
    for index in range(section_count):
        collection_id, _, _, _, record_count, length, _ = struct.unpack_from(
            "<QQQIIII", data, 64 + 16 * request_count + 40 * index
        )
        record_offset = offset
        for _ in range(record_count if collection_id else 0):
            _, version, data_length = struct.unpack_from("<IIQ", data, record_offset)
            versions.add(version)
            record_offset += 16 + (data_length + 7) // 8 * 8
        offset += length
    return versions


def list_objects_of_version(bucket_directory, version):
    """Returns the keys of the segments, indexes, tombstone files and log chunks that have the format version."""
    keys = []
    for directory, _, names in os.walk(bucket_directory):
        for name in names if ".sgwtmp" not in directory else []:
            with contextlib.suppress(OSError):
                path = pathlib.Path(directory, name)
                key = str(path.relative_to(bucket_directory))
                if "/data/" in key and not key.endswith(".rehearsal"):
                    header = path.open("rb").read(8)
                    if (
                        2
                        if header[:4] == b"PAR1"
                        else header[6]
                        if header[4] in (1, 3, 4)
                        else 0
                    ) == version:
                        keys.append(key)
                elif key.startswith(
                    ("logs/", "trim/chunk-copies/")
                ) and version in list_record_versions(path.read_bytes()):
                    keys.append(key)
    return keys
