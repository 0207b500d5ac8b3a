"""Breaks the connection of each SDK during a write, and lets it retry by default."""

import json
import subprocess
import sys
import urllib.request
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import grpc
import pytest
from fault_relay import BreakPoint, Fault, Relay, start_relay
from local_cluster import BIN_DIRECTORY, LocalCluster
from pymilvus import Collection, DataType, MilvusClient, connections
from pymilvus.client.cache import GlobalCache

CLIENTS_DIRECTORY = Path(__file__).parents[1]
COMMANDS = {
    "python": [sys.executable, str(CLIENTS_DIRECTORY / "python/write_commands.py")],
    "node": ["node", str(CLIENTS_DIRECTORY / "node/write_commands.js")],
    "go": [str(BIN_DIRECTORY / "go-client-test"), "write-commands"],
}
LANGUAGES = [pytest.param("python", marks=pytest.mark.pymilvus), "node", "go"]
DEDUPLICATION = {"segue.deduplicate_by_request_id": "true"}
LABEL = "label of the interrupted call"


@dataclass
class Writer:
    """An SDK whose connections pass through relay."""

    process: subprocess.Popen[str]
    relay: Relay

    def run_command(self, operation: str, **fields: Any) -> list[int]:
        defaults = {"id": 1, "label": LABEL, "call_id": "", "call_count": 1}
        command = json.dumps({**defaults, "operation": operation, **fields})
        print(command, file=self.process.stdin, flush=True)
        assert self.process.stdout is not None
        return [int(key) for key in json.loads(self.process.stdout.readline())]

    def run_with_fault(self, fault: Fault, operation: str, **fields: Any) -> list[int]:
        self.relay.fault = fault
        keys = self.run_command(operation, **fields)
        assert fault.has_broken.is_set()
        return keys


@pytest.fixture(params=LANGUAGES)
def writer(
    request: pytest.FixtureRequest, cluster: LocalCluster, name: str
) -> Iterator[Writer]:
    with start_relay(cluster.read_state()["endpoint"]) as relay:
        command = [*COMMANDS[request.param], relay.get_address(), name]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as process:
            try:
                yield Writer(process, relay)
            finally:
                process.kill()


def connect_through(relay: Relay) -> MilvusClient:
    # With a shared pool, a reconnect can reuse the broken connection, and then fails.
    options = {"grpc.use_local_subchannel_pool": 1}
    uri = f"http://{relay.get_address()}"
    return MilvusClient(uri, dedicated=True, grpc_options=options)


def create_collection(
    client: MilvusClient, name: str, auto_id: bool = False, **options: Any
) -> None:
    schema = client.create_schema(auto_id=auto_id)
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=2)
    schema.add_field("label", DataType.VARCHAR, max_length=64)
    indexes = client.prepare_index_params("vector", metric_type="L2")
    client.create_collection(
        name, schema=schema, index_params=indexes, num_shards=4, **options
    )


def read_labels(client: MilvusClient, name: str) -> dict[int, str]:
    rows = client.query(name, "id > 0", ["label"], consistency_level="Strong")
    return {row["id"]: row["label"] for row in rows}


def make_lost_response_and_overwrite(client: MilvusClient, name: str) -> Fault:
    row = {"id": 1, "vector": [1, 2], "label": "newer"}
    return Fault(BreakPoint.RESPONSE, LABEL.encode(), lambda: client.upsert(name, row))


@pytest.mark.parametrize("break_point", [BreakPoint.REQUEST, BreakPoint.PING_ACK])
def test_abandoned_attempt_does_not_restore_a_deleted_row(
    client: MilvusClient, name: str, writer: Writer, break_point: BreakPoint
) -> None:
    create_collection(client, name)
    fault = Fault(break_point, LABEL.encode())
    writer.run_with_fault(fault, "upsert")
    assert read_labels(client, name) == {1: LABEL}
    writer.run_command("delete")
    fault.deliver_withheld_frame()
    writer.run_command("upsert", id=2)
    assert read_labels(client, name) == {2: LABEL}


def test_resend_with_a_request_id_returns_the_first_automatic_keys(
    client: MilvusClient, name: str, writer: Writer
) -> None:
    create_collection(client, name, auto_id=True, properties=DEDUPLICATION)
    fault = Fault(BreakPoint.RESPONSE, LABEL.encode())
    keys = writer.run_with_fault(fault, "insert", call_id="first")
    keys += writer.run_command("insert", call_id="second")
    assert len(set(keys)) == 6
    assert sorted(read_labels(client, name)) == sorted(keys)


def test_resend_with_a_request_id_does_not_overwrite_a_newer_row(
    client: MilvusClient, name: str, writer: Writer
) -> None:
    create_collection(client, name, properties=DEDUPLICATION)
    fault = make_lost_response_and_overwrite(client, name)
    writer.run_with_fault(fault, "upsert", call_id="first")
    assert read_labels(client, name) == {1: "newer"}


@pytest.mark.parametrize("writer", ["node"], indirect=True)
def test_resend_of_the_node_sdk_needs_no_request_id(
    client: MilvusClient, name: str, writer: Writer
) -> None:
    create_collection(client, name)
    writer.run_with_fault(Fault(BreakPoint.RESPONSE, LABEL.encode()), "upsert")
    assert read_labels(client, name) == {1: LABEL}
    fault = make_lost_response_and_overwrite(client, name)
    # The program exits at the unknown outcome, and prints no keys.
    with pytest.raises(json.JSONDecodeError):
        writer.run_with_fault(fault, "upsert")
    assert fault.has_broken.is_set()
    assert read_labels(client, name) == {1: "newer"}


@pytest.mark.parametrize("writer", ["go", "node"], indirect=True)
def test_unkeyed_resend_with_automatic_keys_writes_nothing(
    client: MilvusClient, name: str, writer: Writer
) -> None:
    create_collection(client, name, auto_id=True)
    fault = Fault(BreakPoint.RESPONSE, LABEL.encode())
    # The program exits at the unknown outcome, and prints no keys.
    with pytest.raises(json.JSONDecodeError):
        writer.run_with_fault(fault, "insert")
    assert fault.has_broken.is_set()
    assert len(read_labels(client, name)) == 3


def test_resend_of_pymilvus_without_a_request_id_writes_nothing(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_collection(client, name, auto_id=True)
    row = {"vector": [1, 2], "label": LABEL}
    with start_relay(cluster.read_state()["endpoint"]) as relay:
        interrupted = connect_through(relay)
        relay.fault = Fault(BreakPoint.RESPONSE, LABEL.encode())
        with pytest.raises(Exception, match="may be the resend"):
            interrupted.insert(name, [row] * 3)
        interrupted.close()
    assert len(read_labels(client, name)) == 3


@pytest.mark.pymilvus
@pytest.mark.filterwarnings("ignore:.*ORM-style")
def test_resend_of_the_collection_api_writes_nothing(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_collection(client, name, auto_id=True)
    rows = [{"vector": [1, 2], "label": LABEL}] * 3
    with start_relay(cluster.read_state()["endpoint"]) as relay:
        connections.connect(
            name,
            uri=f"http://{relay.get_address()}",
            grpc_options={"grpc.use_local_subchannel_pool": 1},
        )
        collection = Collection(name, using=name)
        relay.fault = Fault(BreakPoint.RESPONSE, LABEL.encode())
        with pytest.raises(Exception, match="may be the resend"):
            collection.insert(rows)
        assert len(read_labels(client, name)) == 3
        collection.insert(rows)
        connections.disconnect(name)
    assert len(read_labels(client, name)) == 6


def test_resend_of_the_first_insert_on_a_connection_writes_nothing(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_collection(client, name, auto_id=True)
    row = {"vector": [1, 2], "label": LABEL}
    with start_relay(cluster.read_state()["endpoint"]) as relay:
        # Each later client has the cached schema, like one that has reconnected.
        with closing(connect_through(relay)) as first_client:
            first_client.insert(name, {**row, "label": "first"})
        with closing(connect_through(relay)) as interrupted:
            relay.fault = Fault(BreakPoint.RESPONSE, LABEL.encode())
            with pytest.raises(Exception, match="may be the resend"):
                interrupted.insert(name, row)
    assert sorted(read_labels(client, name).values()) == ["first", LABEL]


def delete_and_upsert_despite_refusal(
    client: MilvusClient, name: str, row: dict[str, Any], expression: str
) -> None:
    """Completes a delete that equals an undelivered one, and writes row again."""
    client.upsert(name, row)
    with pytest.raises(Exception, match="may be the resend"):
        client.delete(name, filter=expression)
    try:
        client.delete(name, filter=expression)
    except grpc.RpcError:
        # The connection has been renewed since the refusal.
        client.delete(name, filter=expression)
    assert read_labels(client, name) == {}
    client.upsert(name, row)


def test_resend_of_a_first_delete_keeps_a_row_that_follows_an_equal_delete(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_collection(client, name)
    row, expression = {"id": 1, "vector": [1, 2], "label": LABEL}, f"label == '{LABEL}'"
    client.upsert(name, row)

    def repeat_delete_and_upsert() -> None:
        delete_and_upsert_despite_refusal(client, name, row, expression)

    with start_relay(cluster.read_state()["endpoint"]) as relay:
        interrupted = connect_through(relay)
        relay.fault = Fault(
            BreakPoint.RESPONSE, LABEL.encode(), repeat_delete_and_upsert
        )
        with pytest.raises(Exception, match="may be the resend"):
            interrupted.delete(name, filter=expression)
        interrupted.close()
    assert read_labels(client, name) == {1: LABEL}


def test_resend_of_a_delete_keeps_a_row_that_follows_an_equal_delete(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_collection(client, name)
    row, expression = {"id": 1, "vector": [1, 2], "label": LABEL}, f"label == '{LABEL}'"

    def repeat_delete_and_upsert() -> None:
        delete_and_upsert_despite_refusal(client, name, row, expression)

    with start_relay(cluster.read_state()["endpoint"]) as relay:
        interrupted = connect_through(relay)
        interrupted.upsert(name, row)
        relay.fault = Fault(
            BreakPoint.RESPONSE, LABEL.encode(), repeat_delete_and_upsert
        )
        with pytest.raises(Exception, match="may be the resend"):
            interrupted.delete(name, filter=expression)
        interrupted.close()
    assert read_labels(client, name) == {1: LABEL}


def test_equal_deletes_of_short_lived_clients_all_apply(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_collection(client, name)
    # A local pool gives each client a connection of its own.
    options = {"grpc.use_local_subchannel_pool": 1}
    for _ in range(10):
        client.upsert(name, {"id": 1, "vector": [1, 2], "label": LABEL})
        new_client = MilvusClient(
            cluster.get_uri(), dedicated=True, grpc_options=options
        )
        with closing(new_client):
            new_client.delete(name, filter="id > 0")
        assert read_labels(client, name) == {}


def test_equal_deletes_apply_if_each_client_has_answered_the_delivery_ping(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_collection(client, name)
    with start_relay(cluster.read_state()["endpoint"]) as relay:
        for _ in range(10):
            client.upsert(name, {"id": 1, "vector": [1, 2], "label": LABEL})
            with closing(connect_through(relay)) as new_client:
                new_client.delete(name, filter="id > 0")
                # The relay can separate a response from its PING, which precedes this one.
                assert read_labels(new_client, name) == {}


@pytest.mark.parametrize(
    ("writer", "operation"),
    [("python", "upsert"), ("python", "delete"), ("go", "delete"), ("node", "upsert")],
    indirect=["writer"],
)
def test_unkeyed_resend_keeps_the_rows_of_a_collection_that_has_taken_the_name(
    client: MilvusClient, name: str, writer: Writer, operation: str
) -> None:
    create_collection(client, name)

    def replace_collection() -> None:
        client.drop_collection(name)
        create_collection(client, name)
        client.upsert(name, {"id": 1, "vector": [1, 2], "label": "newer"})

    marker = LABEL if operation == "upsert" else "id in ["
    fault = Fault(BreakPoint.RESPONSE, marker.encode(), replace_collection)
    # The program exits at the unknown outcome, and prints no keys.
    with pytest.raises(json.JSONDecodeError):
        writer.run_with_fault(fault, operation)
    assert fault.has_broken.is_set()
    assert read_labels(client, name) == {1: "newer"}


def test_unkeyed_resend_that_pymilvus_rebuilds_for_another_schema_writes_nothing(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    # The label is a key of the dynamic field, and then a field.
    client.create_collection(name, 2, metric_type="L2")

    def replace_collection() -> None:
        client.drop_collection(name)
        create_collection(client, name)
        client.upsert(name, {"id": 1, "vector": [3, 4], "label": "newer"})
        # Another thread of the application has reloaded the schema.
        GlobalCache.schema.clear()

    with start_relay(cluster.read_state()["endpoint"]) as relay:
        interrupted = connect_through(relay)
        relay.fault = Fault(BreakPoint.RESPONSE, LABEL.encode(), replace_collection)
        with pytest.raises(Exception, match="an earlier collection"):
            interrupted.upsert(name, {"id": 1, "vector": [1, 2], "label": LABEL})
        interrupted.close()
    assert read_labels(client, name) == {1: "newer"}


def test_new_client_repeats_a_delete_whose_response_was_delivered(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_collection(client, name)
    row = {"id": 1, "vector": [1, 2], "label": LABEL}
    client.upsert(name, row)
    client.delete(name, ids=[1])
    # The proxy reports the delivery to the log in the background.
    for _ in range(50):
        client.upsert(name, row)
    uri = f"http://{cluster.read_state()['endpoint']}"
    with closing(MilvusClient(uri, dedicated=True)) as new_client:
        new_client.delete(name, filter="id in [1]")
    assert read_labels(client, name) == {}


def test_equal_calls_with_one_trace_id_all_apply(
    client: MilvusClient, name: str, writer: Writer
) -> None:
    create_collection(client, name, auto_id=True)
    keys = writer.run_command("insert", call_id="trace", call_count=20)
    assert len(read_labels(client, name)) == len(set(keys)) == 60
    for operation in ["upsert", "delete"] * 3:
        writer.run_command(operation, call_id="trace")
        assert (1 in read_labels(client, name)) == (operation == "upsert")


def test_rest_insert_with_an_idempotency_key_applies_once_across_proxies(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_collection(client, name, auto_id=True)
    body = {"collectionName": name, "data": [{"vector": [1, 2], "label": "a"}] * 50}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def insert_rows(proxy: str, key: str) -> list[int]:
        url = f"http://{proxy}/v2/vectordb/entities/insert"
        headers = {"Idempotency-Key": key}
        request = urllib.request.Request(url, json.dumps(body).encode(), headers)
        with opener.open(request) as response:
            return json.load(response)["data"]["insertIds"]

    first_proxy, second_proxy = cluster.read_state()["proxies"][:2]
    keys = insert_rows(first_proxy, "first")
    assert insert_rows(second_proxy, "first") == keys
    keys += insert_rows(second_proxy, "second")
    assert sorted(read_labels(client, name)) == sorted(keys)
    assert len(keys) == 100
