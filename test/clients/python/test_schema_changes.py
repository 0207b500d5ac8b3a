"""Compares added fields, named partitions and TTL with a brute-force model, on generation 3."""

import math
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pytest
from fault_relay import BreakPoint, Fault, start_relay
from lifecycle import (
    check_across_conversion,
    check_across_copies,
    check_across_rewrites,
)
from local_cluster import COMMAND_TIMEOUT_SECONDS, LocalCluster, start_cluster
from pymilvus import (
    AnnSearchRequest,
    DataType,
    MilvusClient,
    MilvusException,
    RRFRanker,
)
from test_rest import Collection, run_curl
from test_retries import connect_through

STRONG: dict[str, Any] = {"consistency_level": "Strong"}
TTL = "collection.ttl.seconds"
DEFAULT = "_default"
Row = dict[str, Any]
# The options of each added field, and a generator of its values.
ADDED_FIELDS: dict[str, tuple[DataType, Row, Callable[[random.Random], Any]]] = {
    "score": (DataType.INT64, {}, lambda r: r.randrange(5)),
    "tier": (
        DataType.VARCHAR,
        {"max_length": 16, "default_value": "standard"},
        lambda r: r.choice(["gold", "", "standard"]),
    ),
    "is_new": (DataType.BOOL, {"default_value": True}, lambda r: r.random() < 0.5),
    "details": (DataType.JSON, {}, lambda r: {"size": r.randrange(3)}),
    "sizes": (
        DataType.ARRAY,
        {"element_type": DataType.INT32, "max_capacity": 4},
        lambda r: [r.randrange(9)],
    ),
    "weight": (DataType.DOUBLE, {}, lambda r: r.randrange(8) / 4),
}
pytestmark = pytest.mark.pymilvus


@pytest.fixture
def cluster(latest_cluster: LocalCluster) -> LocalCluster:
    return latest_cluster


def create_items(
    client: MilvusClient,
    name: str,
    is_dynamic: bool = True,
    auto_id: bool = False,
    **options: Any,
) -> None:
    schema = client.create_schema(enable_dynamic_field=is_dynamic, auto_id=auto_id)
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=2)
    schema.add_field("price", DataType.INT64)
    indexes = client.prepare_index_params()
    indexes.add_index("vector", "FLAT", metric_type="L2")
    client.create_collection(
        name, schema=schema, index_params=indexes, num_shards=3, **options
    )


def make_rows(keys: range | list[int], **values: Any) -> list[Row]:
    return [{"id": key, "vector": [key, 0], "price": 1, **values} for key in keys]


def add_field(client: MilvusClient, name: str, field_name: str) -> None:
    data_type, options, _ = ADDED_FIELDS[field_name]
    client.add_collection_field(name, field_name, data_type, nullable=True, **options)


def query_keys(
    client: MilvusClient, name: str, expression: str = "id >= 0", **options: Any
) -> list[int]:
    return [row["id"] for row in client.query(name, expression, **STRONG, **options)]


def count_stored_rows(client: MilvusClient, name: str) -> int:
    return sum(info.num_rows for info in client.list_persistent_segments(name))


def wait_until(is_reached: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while not is_reached():
        assert time.monotonic() < deadline, description
        time.sleep(0.1)


@dataclass
class Model:
    """Applies random calls to a collection and to its own rows."""

    client: MilvusClient
    name: str
    generator: random.Random
    rows: dict[int, Row] = field(default_factory=dict)
    partitions: dict[int, str] = field(default_factory=dict)
    # The value of each added field in a row that omits it.
    defaults: Row = field(default_factory=dict)
    partition_names: list[str] = field(default_factory=lambda: [DEFAULT])

    def generate_values(self) -> Row:
        chosen = [key for key in self.defaults if self.generator.random() < 0.7]
        return {key: ADDED_FIELDS[key][2](self.generator) for key in chosen}

    def upsert_rows(self, row_count: int) -> None:
        generator, partition = self.generator, self.draw_partition()
        rows = [
            {
                "id": key,
                "vector": [generator.randrange(999), generator.randrange(999)],
                "price": generator.randrange(10),
                "color": generator.choice(["red", "blue"]),
                **self.generate_values(),
            }
            for key in generator.sample(range(5000), row_count)
        ]
        self.client.upsert(self.name, rows, partition_name=partition or "")
        for row in rows:
            self.rows[row["id"]] = self.defaults | row
            self.partitions[row["id"]] = partition or DEFAULT

    def draw_partition(self) -> str | None:
        return self.generator.choice([None, *self.partition_names])

    def patch_rows(self) -> None:
        keys, partition = (
            self.generator.sample(list(self.rows), 40),
            self.draw_partition(),
        )
        values = self.generate_values() or {"price": 77}
        patches = [{"id": key, **values} for key in keys]
        self.client.upsert(
            self.name, patches, partial_update=True, partition_name=partition or ""
        )
        for key in keys:
            self.rows[key] |= values
            self.partitions[key] = partition or self.partitions[key]

    def remove_rows(self, keys: list[int], partition: str | None) -> None:
        for key in keys:
            if partition in (None, self.partitions[key]):
                del self.rows[key], self.partitions[key]

    def change_schema(self) -> None:
        for field_name in [key for key in ADDED_FIELDS if key not in self.defaults][:1]:
            add_field(self.client, self.name, field_name)
            default = ADDED_FIELDS[field_name][1].get("default_value")
            self.defaults[field_name] = default
            for row in self.rows.values():
                row[field_name] = default
        partition = self.generator.choice(["us", "de", "fr-2"])
        if partition in self.partition_names:
            self.client.drop_partition(self.name, partition)
            self.remove_rows(list(self.rows), partition)
            self.partition_names.remove(partition)
        self.client.create_partition(self.name, partition)
        self.partition_names.append(partition)

    def write_rows(self, row_count: int) -> None:
        for _ in range(2):
            self.upsert_rows(row_count // 2)
            self.change_schema()
            self.upsert_rows(row_count // 2)
            self.patch_rows()
            keys, partition = (
                self.generator.sample(list(self.rows), 60),
                self.draw_partition(),
            )
            self.client.delete(self.name, ids=keys, partition_name=partition)
            self.remove_rows(keys, partition)

    def check_reads(self, client: MilvusClient, name: str) -> None:
        stored = client.query(name, "id >= 0", output_fields=["*"], **STRONG)
        assert {row["id"]: dict(row) for row in stored} == self.rows
        assert client.get_collection_stats(name)["row_count"] == len(self.rows)
        conditions: dict[str, Callable[[Row], bool]] = {
            "id >= 0": lambda _: True,
            "score is null": lambda row: row["score"] is None,
            "score < 2 and price > 3": lambda row: (
                row["score"] in (0, 1) and row["price"] > 3
            ),
            "tier == 'standard'": lambda row: row["tier"] == "standard",
        }
        for expression, matches in conditions.items():
            selected = self.generator.sample(
                self.partition_names, self.generator.randrange(3)
            )
            expected = [
                key
                for key, row in sorted(self.rows.items())
                if matches(row)
                and self.partitions[key] in (selected or self.partition_names)
            ]
            options = {"partition_names": selected}
            assert query_keys(client, name, expression, **options) == expected
            query = [self.generator.randrange(999), self.generator.randrange(999)]
            expected.sort(
                key=lambda key: (math.dist(self.rows[key]["vector"], query), key)
            )
            hits = client.search(name, [query], expression, 10, **STRONG, **options)[0]
            assert [hit["id"] for hit in hits] == expected[:10]
            request = AnnSearchRequest([query], "vector", {}, 10, expression)
            hits = client.hybrid_search(
                name, [request], RRFRanker(), 10, **STRONG, **options
            )[0]
            assert [hit["id"] for hit in hits] == expected[:10]


def test_reads_agree_with_the_model(
    cluster: LocalCluster, client: MilvusClient, name: str, tmp_path: Path
) -> None:
    create_items(client, name, properties={TTL: 86400})
    model = Model(client, name, random.Random(1))
    check_across_rewrites(client, name, model.write_rows, model.check_reads)

    def check_copy(copy_client: MilvusClient, copy_name: str) -> None:
        model.check_reads(copy_client, copy_name)
        assert TTL not in copy_client.describe_collection(copy_name)["properties"]

    check_across_copies(cluster, name, tmp_path, check_copy)
    assert client.describe_collection(name)["properties"][TTL] == "86400"


def test_changes_of_unconverted_rows_agree_with_the_model(tmp_path: Path) -> None:
    with start_cluster(tmp_path, 1) as cluster:
        client, name = MilvusClient(cluster.get_uri(), timeout=60), "items"
        create_items(client, name)
        model = Model(client, name, random.Random(2))
        model.upsert_rows(2000)

        def write_rows(row_count: int) -> None:
            client.alter_collection_properties(name, {TTL: 86400})
            model.write_rows(row_count)

        check_across_conversion(cluster, client, name, write_rows, model.check_reads)


def test_no_call_fails_and_no_value_is_lost_during_changes(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_items(client, name)
    client.insert(name, make_rows(range(30)))
    is_done, rest = threading.Event(), Collection(cluster, name)

    def repeat_call(call: Callable[[int], object]) -> int:
        call_count = 0
        while not is_done.is_set():
            call_count += 1
            call(call_count)
        return call_count

    def patch_prices(price: int) -> None:
        patches = [{"id": key, "price": price} for key in range(30)]
        client.upsert(name, patches, partial_update=True)

    def search_rows(_: int) -> None:
        assert len(client.search(name, [[0, 0]], "id < 30", 30, **STRONG)[0]) == 30

    calls: list[Callable[[int], object]] = [
        patch_prices,
        search_rows,
        lambda price: client.upsert(name, make_rows(range(100, 130), price=price)),
        lambda price: rest.get_data(
            "entities/upsert", data=make_rows(range(200, 230), price=price)
        ),
    ]
    values = {}
    with ThreadPoolExecutor(len(calls)) as executor:
        results = [executor.submit(repeat_call, call) for call in calls]
        try:
            for field_name, (_, _, generate_value) in ADDED_FIELDS.items():
                add_field(client, name, field_name)
                values[field_name] = generate_value(random.Random(0))
                patches = [
                    {"id": key, field_name: values[field_name]} for key in range(30)
                ]
                client.upsert(name, patches, partial_update=True)
            client.create_partition(name, "us")
            client.alter_collection_properties(name, {TTL: 3600})
            client.drop_partition(name, "us")
        finally:
            is_done.set()
    prices = [result.result() for result in results]
    rows = client.query(name, "id >= 0", output_fields=["*"], **STRONG)
    assert list(rows)[:30] == make_rows(range(30), price=prices[0], **values)
    assert [row["price"] for row in rows][30:] == [prices[2]] * 30 + [prices[3]] * 30


def test_iterators_continue_across_changes(client: MilvusClient, name: str) -> None:
    create_items(client, name)
    client.insert(name, make_rows(range(60)))
    client.flush(name)
    options: Row = {"batch_size": 20, "output_fields": ["*"], **STRONG}
    searching = client.search_iterator(name, [[0, 0]], **options)
    querying = client.query_iterator(name, **options)
    changes: list[Callable[[], None]] = [
        lambda: add_field(client, name, "tier"),
        lambda: client.alter_collection_properties(name, {TTL: 3600}),
        lambda: None,
    ]
    for page, change_schema in enumerate(changes):
        expected = list(range(20 * page, 20 * page + 20))
        hits = searching.next()
        assert hits is not None
        assert [hit["id"] for hit in hits] == expected
        assert [row["id"] for row in querying.next()] == expected
        change_schema()
    assert hits is not None
    assert hits[0]["entity"]["tier"] == "standard"


def test_added_field_masks_a_dynamic_key(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_items(client, name)
    client.insert(name, make_rows([1], score="old", color="red"))
    # The client's cached schema lacks a field that REST adds.
    definition = {"fieldName": "score", "dataType": "Int64", "nullable": True}
    rest = Collection(cluster, name)
    for _ in range(2):
        rest.get_data("collections/fields/add", schema=definition)
    client.insert(name, make_rows([2], score=5))
    client.upsert(name, [{"id": 1, "color": "blue"}], partial_update=True)
    expected = make_rows([1], score=None, color="blue") + make_rows([2], score=5)
    assert list(client.query(name, "id > 0", ["*"], **STRONG)) == expected
    assert (
        rest.get_data("entities/get", id=[1, 2], consistencyLevel="Strong") == expected
    )
    assert query_keys(client, name, '$meta["score"] == "old"') == [1]
    rows = client.query(name, "id == 1", ['$meta["score"]'], **STRONG)
    assert rows[0]["score"] == "old"


@pytest.mark.parametrize("reloads_schema", [False, True])
def test_resend_across_an_added_field_adds_no_second_row(
    cluster: LocalCluster, client: MilvusClient, name: str, reloads_schema: bool
) -> None:
    create_items(client, name, auto_id=True)
    with start_relay(cluster.read_state()["endpoint"]) as relay:
        writer = connect_through(relay)

        def add_score() -> None:
            add_field(client, name, "score")
            if reloads_schema:
                writer._get_connection()._invalidate_schema(name)

        relay.fault = Fault(BreakPoint.RESPONSE, b"marker", add_score)
        with pytest.raises(Exception, match="before a field was added"):
            writer.insert(name, {"vector": [1, 0], "price": 1, "score": 1, "marker": 1})
    assert len(query_keys(client, name)) == 1


def test_keyed_resend_across_changes_does_not_undo_a_later_write(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_items(client, name, properties={"segue.deduplicate_by_request_id": "true"})
    client.upsert(name, make_rows([1]), client_request_id="first")
    add_field(client, name, "tier")
    client.create_partition(name, "us")
    client.alter_collection_properties(name, {TTL: 3600})
    client.upsert(name, make_rows([2]), partition_name="us", client_request_id="second")
    client.upsert(name, make_rows([1, 2], price=2))
    client.upsert(name, make_rows([1]), client_request_id="first")
    client.upsert(name, make_rows([2]), partition_name="us", client_request_id="second")
    assert query_keys(client, name, "price == 2", partition_names=[DEFAULT]) == [1, 2]


@pytest.mark.parametrize("score", [3, "not a number"])
@pytest.mark.parametrize("verb", ["insert", "upsert", "partial upsert"])
def test_keyed_rest_resend_succeeds_after_its_dynamic_key_became_a_field(
    cluster: LocalCluster, client: MilvusClient, name: str, verb: str, score: Any
) -> None:
    def send_rows(rows: list[Row], key: str) -> Any:
        body = {
            "collectionName": name,
            "data": rows,
            "partialUpdate": "partial" in verb,
        }
        header = ("--header", f"idempotency-key: {key}")
        return run_curl(cluster.get_uri(), f"entities/{verb[-6:]}", body, *header)

    create_items(client, name, auto_id=verb == "insert")
    rows = make_rows(range(8), score=score)
    if verb == "insert":
        rows = [{"vector": row["vector"], "price": 1, "score": score} for row in rows]
    first_response = send_rows(rows, "first")
    keys = first_response["data"][f"{verb[-6:]}Ids"]
    for field_name in ("tier", "score", "weight"):
        add_field(client, name, field_name)
    client.delete(name, ids=keys[:1])
    assert send_rows(rows, "first") == first_response
    assert query_keys(client, name) == sorted(keys[1:])
    other_rows = [row | {"score": 4} for row in rows]
    assert "use a new key" in send_rows(other_rows, "first")["message"]
    assert (send_rows(rows, "second")["code"] == 0) == (score == 3)


@pytest.mark.parametrize("partition", [DEFAULT, "us"])
@pytest.mark.parametrize("expression", ["id in [777001]", "id >= 777001"])
@pytest.mark.parametrize("options", [{}, {"client_request_id": "first"}])
def test_resent_delete_keeps_a_later_row_across_a_change_of_partitions(
    cluster: LocalCluster,
    client: MilvusClient,
    name: str,
    partition: str,
    expression: str,
    options: Row,
) -> None:
    create_items(client, name, properties={"segue.deduplicate_by_request_id": "true"})
    if partition != DEFAULT:
        client.create_partition(name, partition)
    client.insert(name, make_rows([777001]), partition_name=partition)

    def refill_partition() -> None:
        if partition != DEFAULT:
            client.drop_partition(name, partition)
        client.create_partition(name, "us")
        client.insert(name, make_rows([777001], price=2), partition_name=partition)

    with start_relay(cluster.read_state()["endpoint"]) as relay:
        writer = connect_through(relay)
        relay.fault = Fault(BreakPoint.RESPONSE, b"777001", refill_partition)
        with pytest.raises(Exception, match="outcome unknown"):
            writer.delete(name, filter=expression, partition_name=partition, **options)
        assert query_keys(client, name, "price == 2") == [777001]
        writer.delete(name, filter=expression, partition_name=partition)
    assert query_keys(client, name) == []


def test_resent_delete_keeps_a_later_row_after_its_dynamic_key_became_a_field(
    cluster: LocalCluster, client: MilvusClient, name: str
) -> None:
    create_items(client, name)
    client.insert(name, make_rows([1], score=777001))

    def rewrite_row() -> None:
        add_field(client, name, "score")
        client.upsert(name, make_rows([1], score=777001))

    with start_relay(cluster.read_state()["endpoint"]) as relay:
        relay.fault = Fault(BreakPoint.RESPONSE, b"777001", rewrite_row)
        with pytest.raises(Exception, match="outcome unknown"):
            connect_through(relay).delete(name, filter="score == 777001")
    assert query_keys(client, name) == [1]


def test_invalid_changes_are_refused(client: MilvusClient, name: str) -> None:
    create_items(client, name)
    nullable = {"nullable": True}
    long_default = {"max_length": 999, "default_value": "x" * 257, **nullable}
    additions: list[tuple[str, str, DataType, Row]] = [
        ("must be nullable", "size", DataType.INT64, {}),
        ("already has a field", "price", DataType.INT64, nullable),
        (
            "adding a vector field",
            "other",
            DataType.FLOAT_VECTOR,
            {"dim": 2, **nullable},
        ),
        ("the limit for an added field is 256", "text", DataType.VARCHAR, long_default),
        ("letters, digits", "$partition", DataType.INT64, nullable),
    ]
    for message, field_name, data_type, options in additions:
        with pytest.raises(MilvusException, match=message):
            client.add_collection_field(name, field_name, data_type, **options)
    with pytest.raises(MilvusException, match="cannot be dropped"):
        client.drop_partition(name, DEFAULT)
    with pytest.raises(MilvusException, match='no partition "fr"'):
        client.insert(name, make_rows([1]), partition_name="fr")
    with pytest.raises(MilvusException, match="expected an integer"):
        client.alter_collection_properties(name, {TTL: -5})
    assert len(client.describe_collection(name)["fields"]) == 3


def test_dropped_partition_restores_no_older_row_and_frees_its_storage(
    client: MilvusClient, name: str
) -> None:
    create_items(client, name)
    for partition in ("p", "q"):
        client.create_partition(name, partition)
    client.insert(name, make_rows(range(100)), partition_name="p")
    client.flush(name)
    client.insert(name, make_rows(range(10, 300)), partition_name="q")
    client.drop_partition(name, "q")
    client.create_partition(name, "q")
    client.flush(name)
    assert query_keys(client, name) == list(range(10))
    client.drop_partition(name, "p")
    assert query_keys(client, name) == []
    wait_until(lambda: count_stored_rows(client, name) == 0, "the rows stay stored")


def test_partitions_over_rest_and_in_files(
    cluster: LocalCluster, client: MilvusClient, name: str, tmp_path: Path
) -> None:
    create_items(client, name)
    rest = Collection(cluster, name)
    rest.get_data("partitions/create", partitionName="us")
    rest.get_data("entities/insert", data=make_rows([1, 2]), partitionName="us")
    rest.get_data("entities/insert", data=make_rows([3]))
    assert rest.get_data("partitions/list") == [DEFAULT, "us"]
    assert rest.get_data("partitions/get_stats", partitionName="us") == {"rowCount": 2}

    path, target = str(tmp_path / "us.parquet"), f"--collection={name}"
    cluster.run_command("seguectl", "export", path, target, "--partition=us")
    rest.get_data("partitions/release", partitionNames=["us"])
    assert query_keys(client, name) == [3]
    with pytest.raises(MilvusException, match="was released"):
        query_keys(client, name, partition_names=["us"])
    with pytest.raises(AssertionError, match="was released"):
        cluster.run_command("seguectl", "export", path, target)
    client.load_partitions(name, ["us"])
    assert query_keys(client, name) == [1, 2, 3]

    rest.get_data("partitions/drop", partitionName="us")
    assert rest.get_data("partitions/has", partitionName="us") == {"has": False}
    cluster.run_command(
        "seguectl", "import", path, target, "--partition=de", "--create"
    )
    assert query_keys(client, name, partition_names=["de"]) == [1, 2]


def test_expired_rows_stay_removed(client: MilvusClient, name: str) -> None:
    create_items(client, name)
    client.insert(name, make_rows(range(100)))
    client.flush(name)
    client.alter_collection_properties(name, {TTL: 1})
    wait_until(lambda: not query_keys(client, name), "no row has expired")
    with pytest.raises(MilvusException, match="no row has its key"):
        client.upsert(name, [{"id": 1, "price": 2}], partial_update=True)
    wait_until(lambda: count_stored_rows(client, name) == 0, "the rows stay stored")

    client.insert(name, make_rows(range(100)))
    wait_until(lambda: not query_keys(client, name), "no row has expired")
    client.drop_collection_properties(name, [TTL])
    client.insert(name, make_rows([7]))
    assert query_keys(client, name) == [7]
