"""Segue and Milvus, through one client that sends requests encoded in advance."""
# mypy: disable-error-code="import-not-found, import-untyped"

import functools
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import grpc
import psutil
from database import Database, Endpoint, find_free_port, wait_until
from peer import TOP_K, Cores, Parameters, Vectors
from pymilvus.grpc_gen import common_pb2, milvus_pb2, milvus_pb2_grpc, schema_pb2

COLLECTION = "peers"
SEGUE_PORT = 24530
LOAD_BATCH_ROWS = 10_000
# The SDKs send this guarantee_timestamp with the Bounded level.
BOUNDED_TIMESTAMP = 2
SEARCH_METHOD = "/milvus.proto.milvus.MilvusService/Search"
WIDTHS = sorted({round(10 * 1.1**step) for step in range(40)})


@functools.cache
def get_channel(port: int) -> Any:
    channel = grpc.insecure_channel(
        f"127.0.0.1:{port}",
        options=[("grpc.enable_http_proxy", 0), ("grpc.max_reconnect_backoff_ms", 500)],
    )
    grpc.channel_ready_future(channel).result(timeout=180)
    return channel


def encode_pairs(**values: object) -> list[dict[str, str]]:
    return [
        {"key": key, "value": value if isinstance(value, str) else json.dumps(value)}
        for key, value in values.items()
    ]


def check_status(response: Any) -> Any:
    status = getattr(response, "status", response)
    if status.code or status.error_code:
        raise RuntimeError(
            f"the server answered with code {status.code}: {status.reason}"
        )
    return response


@dataclass(frozen=True)
class MilvusEndpoint(Endpoint):
    port: int

    def call_method(self, method: str, **fields: object) -> Any:
        stub = milvus_pb2_grpc.MilvusServiceStub(get_channel(self.port))
        return check_status(
            getattr(stub, method)(getattr(milvus_pb2, f"{method}Request")(**fields))
        )

    def connect_searcher(
        self, queries: Vectors, parameters: Parameters
    ) -> Callable[[int], Sequence[int]]:
        request = milvus_pb2.SearchRequest(
            collection_name=COLLECTION, nq=1, dsl_type=common_pb2.BoolExprV1,
            consistency_level=common_pb2.Bounded, guarantee_timestamp=BOUNDED_TIMESTAMP,
            search_params=encode_pairs(anns_field="vector", topk=TOP_K, metric_type="L2", round_decimal=-1, params=parameters),
        )  # fmt: skip
        requests = []
        for query in queries:
            placeholder = {
                "tag": "$0",
                "type": common_pb2.FloatVector,
                "values": [query.tobytes()],
            }
            request.placeholder_group = common_pb2.PlaceholderGroup(
                placeholders=[placeholder]
            ).SerializeToString()
            requests.append(request.SerializeToString())
        search = get_channel(self.port).unary_unary(
            SEARCH_METHOD, response_deserializer=milvus_pb2.SearchResults.FromString
        )
        return lambda index: (
            check_status(search(requests[index])).results.ids.int_id.data
        )

    def insert_rows(self, first_key: int, rows: Vectors) -> None:
        # A packed float field is the raw values after a tag and a length, as a bytes field is.
        values = schema_pb2.FloatArray.FromString(
            schema_pb2.BytesArray(data=[rows.tobytes()]).SerializeToString()
        )
        self.call_method("Insert", collection_name=COLLECTION, num_rows=len(rows), fields_data=[
            {"field_name": "id", "type": schema_pb2.Int64, "scalars": {"long_data": {"data": range(first_key, first_key + len(rows))}}},
            {"field_name": "vector", "type": schema_pb2.FloatVector, "vectors": {"dim": rows.shape[1], "float_vector": values}},
        ])  # fmt: skip


class MilvusDatabase(Database):
    endpoint: MilvusEndpoint

    def __init__(
        self,
        cores: Cores,
        directory: Path,
        index_type: str,
        index_parameters: Parameters,
    ) -> None:
        super().__init__(cores)
        self.directory, self.index_type, self.index_parameters = (
            directory,
            index_type,
            index_parameters,
        )
        self.server: psutil.Popen | None = None

    def create_collection(self, dimension: int) -> None:
        schema = schema_pb2.CollectionSchema(name=COLLECTION, fields=[
            {"name": "id", "data_type": schema_pb2.Int64, "is_primary_key": True},
            {"name": "vector", "data_type": schema_pb2.FloatVector, "type_params": encode_pairs(dim=dimension)},
        ])  # fmt: skip
        self.endpoint.call_method(
            "CreateCollection",
            collection_name=COLLECTION,
            schema=schema.SerializeToString(),
            shards_num=1,
            consistency_level=common_pb2.Bounded,
        )

    def create_index(self) -> None:
        parameters = encode_pairs(
            index_type=self.index_type, metric_type="L2", params=self.index_parameters
        )
        self.endpoint.call_method(
            "CreateIndex",
            collection_name=COLLECTION,
            field_name="vector",
            extra_params=parameters,
        )

    def insert_all(self, rows: Vectors) -> None:
        with ThreadPoolExecutor(4) as threads:
            list(
                threads.map(
                    lambda first: self.endpoint.insert_rows(
                        first, rows[first : first + LOAD_BATCH_ROWS]
                    ),
                    range(0, len(rows), LOAD_BATCH_ROWS),
                )
            )
        self.endpoint.call_method("Flush", collection_names=[COLLECTION])

    def load_index(self, row_count: int) -> None:
        def is_indexed() -> bool:
            index = self.endpoint.call_method(
                "DescribeIndex", collection_name=COLLECTION
            ).index_descriptions[0]
            return bool(
                index.indexed_rows >= row_count and index.pending_index_rows == 0
            )

        wait_until(is_indexed, f"indexing in {self.name}")
        self.endpoint.call_method(
            "LoadCollection", collection_name=COLLECTION, replica_number=1
        )
        wait_until(
            lambda: (
                self.endpoint.call_method(
                    "GetLoadingProgress", collection_name=COLLECTION
                ).progress
                == 100
            ),
            f"loading in {self.name}",
        )

    def index_rows(self, rows: Vectors) -> None:
        self.insert_all(rows)
        self.create_index()
        self.load_index(len(rows))

    def list_parameter_series(self) -> list[list[Parameters]]:
        if self.index_type == "HNSW":
            return [[{"ef": width} for width in WIDTHS]]
        return [
            [{"nprobe": width, "reorder_k": depth} for width in WIDTHS]
            for depth in (30, 60)
        ]

    def start_process(self, command: list[str]) -> None:
        self.directory.mkdir()
        with (self.directory / "server.log").open("w") as log:
            self.server = psutil.Popen(command, stdout=log, stderr=log)

    def list_processes(self) -> list[psutil.Process]:
        return (
            [self.server, *self.server.children(recursive=True)] if self.server else []
        )

    def close(self) -> None:
        for process in self.list_processes():
            process.kill()


class Milvus(MilvusDatabase):
    """The embedded standalone server. A segment size of 2 GiB lets one index cover a million rows."""

    def __init__(
        self,
        cores: Cores,
        directory: Path,
        index_type: str,
        index_parameters: Parameters,
    ) -> None:
        super().__init__(cores, directory, index_type, index_parameters)
        self.name = f"Milvus 2.3.5 {index_type}"
        if any(
            name != "lo" and interface.isup
            for name, interface in psutil.net_if_stats().items()
        ):
            raise RuntimeError(
                "Milvus listens on every interface: run in a network namespace that has only loopback"
            )

    def start_server(self, dimension: int) -> None:
        self.endpoint = MilvusEndpoint(find_free_port())
        settings = [
            "dataCoord.segment.maxSize=2048",
            "dataCoord.segment.sealProportion=0.9",
            "log.level=error",
        ]
        settings += [
            f"{role}.ip=127.0.0.1"
            for role in (
                "rootCoord",
                "proxy",
                "queryCoord",
                "queryNode",
                "indexNode",
                "dataCoord",
                "dataNode",
            )
        ]
        command = [
            str(Path(sys.executable).with_name("milvus-server")),
            "--data",
            str(self.directory),
            "--proxy-port",
            str(self.endpoint.port),
        ]
        # The embedded etcd has fixed default ports, which two servers would share.
        etcd_config = self.directory.with_suffix(".yaml")
        etcd_config.write_text(
            "".join(
                f"listen-{kind}-urls: http://127.0.0.1:{find_free_port()}\n"
                for kind in ("client", "peer")
            )
        )
        os.environ["ETCD_CONFIG_PATH"] = str(etcd_config)
        self.start_process(
            command
            + [
                argument
                for setting in settings
                for argument in ("--extra-config", setting)
            ]
        )
        wait_until(self.is_healthy, f"the start of {self.name}", 180)
        self.create_collection(dimension)

    def is_healthy(self) -> bool:
        try:
            return bool(self.endpoint.call_method("CheckHealth").isHealthy)
        except (RuntimeError, grpc.RpcError):
            return False


class Segue(MilvusDatabase):
    """A generation 2 cluster with one node of each role."""

    name = "Segue"

    def __init__(self, cores: Cores, directory: Path, bin_directory: Path) -> None:
        super().__init__(cores, directory, "AUTOINDEX", {})
        self.command = [str(bin_directory / "segue-dev"), "--dir", str(directory)]

    def start_server(self, dimension: int) -> None:
        counts = [
            f"--{name}=1"
            for name in (
                "coordinators",
                "proxies",
                "query-nodes",
                "data-nodes",
                "replicas",
            )
        ]
        self.endpoint = MilvusEndpoint(SEGUE_PORT)
        subprocess.run(
            [*self.command, "up", f"--base-port={SEGUE_PORT}", *counts],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.create_collection(dimension)

    def index_rows(self, rows: Vectors) -> None:
        self.create_index()
        self.insert_all(rows)
        self.load_index(len(rows))

    def load_rows(self, rows: Vectors) -> float:
        seconds = super().load_rows(rows)
        wait_until(self.is_idle, "compaction in Segue")
        return seconds

    def is_idle(self) -> bool:
        cpu_seconds = self.read_cpu_seconds()
        time.sleep(5)
        return self.read_cpu_seconds() - cpu_seconds < 0.5

    def list_parameter_series(self) -> list[list[Parameters]]:
        return [[{}], [{"probe_count": width} for width in WIDTHS]]

    def list_members(self, kind: str) -> list[psutil.Process]:
        return [
            psutil.Process(member["pid"])
            for member in json.loads((self.directory / "cluster.json").read_text())[
                kind
            ]
            if member["pid"]
        ]

    def list_processes(self) -> list[psutil.Process]:
        return self.list_members("nodes")

    def list_support_processes(self) -> list[psutil.Process]:
        return self.list_members("services")

    def close(self) -> None:
        if self.directory.exists():
            subprocess.run(
                [*self.command, "down"], check=True, stdout=subprocess.DEVNULL
            )
