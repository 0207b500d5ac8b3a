"""Checks databases against a model, with privileges and the operator's tools, on generation 3."""

import random
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from lifecycle import check_across_copies, check_across_rewrites
from local_cluster import LocalCluster, start_cluster
from pymilvus import MilvusClient, MilvusException
from test_rest import run_curl
from test_users import PASSWORD, QUERIES, ROWS, SecureCluster, is_denied

STRONG: dict[str, Any] = {"consistency_level": "Strong"}
pytestmark = pytest.mark.pymilvus


@pytest.fixture
def cluster(latest_cluster: LocalCluster) -> LocalCluster:
    return latest_cluster


def generate_name() -> str:
    return f"test_{uuid.uuid4().hex}"


def is_refused(call: Callable[..., object], *arguments: Any, **options: Any) -> bool:
    try:
        call(*arguments, **options)
    except MilvusException:
        return True
    return False


def test_random_catalog_calls_agree_with_the_model(
    cluster: LocalCluster, client: MilvusClient
) -> None:
    databases = ["default", generate_name(), generate_name()]
    names = [generate_name() for _ in range(3)]
    for database in databases[1:]:
        client.create_database(database)
    clients = {
        name: MilvusClient(cluster.get_uri(), db_name=name) for name in databases
    }
    # A collection holds one row, whose key identifies it. An alias has the name of its collection.
    model: dict[str, dict[str, int | str]] = {database: {} for database in databases}
    generator = random.Random(1)
    for step in range(40):
        database, other_database = generator.choices(databases, k=2)
        name, other_name = generator.sample(names, 2)
        selected, entries = clients[database], model[database]
        has_alias = name in entries.values()
        if name not in entries:
            selected.create_collection(name, 2, **STRONG)
            selected.insert(name, [{"id": step, "vector": [1, 0]}])
            entries[name] = step
        elif isinstance(entries[name], str):
            selected.drop_alias(name)
            del entries[name]
        elif (action := generator.randrange(3)) == 0:
            assert is_refused(selected.drop_collection, name) == has_alias
            if not has_alias:
                del entries[name]
        elif action == 1:
            is_taken = entries.setdefault(other_name, name) != name
            assert is_refused(selected.create_alias, name, other_name) == is_taken
        elif not has_alias or other_database != database:
            is_blocked = has_alias or other_name in model[other_database]
            rename = (name, other_name, other_database)
            assert is_refused(selected.rename_collection, *rename) == is_blocked
            if not is_blocked:
                model[other_database][other_name] = entries.pop(name)
        for database, entries in model.items():
            listed = {*clients[database].list_collections()} & {*names}
            assert listed == {key for key in entries if isinstance(entries[key], int)}
            for name, value in entries.items():
                key = entries[value] if isinstance(value, str) else value
                hits = clients[database].search(name, QUERIES)[0]
                assert [hit["id"] for hit in hits] == [key]
                # A bounded search takes the inline path, and can miss the latest row.
                hits = clients[database].search(
                    name, QUERIES, consistency_level="Bounded"
                )[0]
                assert {hit["id"] for hit in hits} <= {key}
                aliases = {alias for alias in entries if entries[alias] == name}
                if isinstance(value, int):
                    description = clients[database].describe_collection(name)
                    assert description["collection_name"] == name
                    assert {*description["aliases"]} == aliases


def test_rows_stay_in_their_database_across_rewrites_and_copies(
    cluster: LocalCluster, client: MilvusClient, name: str, tmp_path: Path
) -> None:
    database, generator = generate_name(), random.Random(1)
    client.create_database(database, {"owner": "search team"})
    tenant = MilvusClient(cluster.get_uri(), db_name=database)
    for selected in (client, tenant):
        selected.create_collection(name, 2, num_shards=3)
    client.insert(name, ROWS)
    model: dict[int, dict[str, Any]] = {}

    def write_rows(row_count: int) -> None:
        keys = generator.sample(range(4000), row_count)
        rows = [{"id": key, "vector": [1, generator.randrange(99)]} for key in keys]
        tenant.upsert(name, rows)
        tenant.delete(name, ids=keys[::10])
        model.update(zip(keys, rows, strict=True))
        for key in keys[::10]:
            del model[key]

    def check_reads(selected: MilvusClient, copy: str) -> None:
        stored = selected.query(copy, "id >= 0", ["*"], **STRONG)
        assert {row["id"]: row for row in stored} == model
        assert selected.describe_database(database)["owner"] == "search team"

    check_across_rewrites(tenant, name, write_rows, check_reads)
    check_across_copies(cluster, name, tmp_path, check_reads, database)
    assert list(client.query(name, "id >= 0", ["*"], **STRONG)) == ROWS
    with pytest.raises(MilvusException, match="select the database"):
        client.query(f"{database}.{name}", "id >= 0")
    qualified = f"{database}.{name}"
    assert qualified in [entry["name"] for entry in cluster.get_status()["collections"]]

    with pytest.raises(MilvusException, match="is not empty"):
        client.drop_database(database)
    tenant.drop_collection(name)
    client.drop_database(database)
    with pytest.raises(MilvusException, match="database not found"):
        tenant.create_collection(name, 2)
    with pytest.raises(AssertionError, match=f'database "{database}" does not exist'):
        cluster.run_command("seguectl", "collection", "undrop", qualified)
    client.create_database(database, {"owner": "search team"})
    cluster.run_command("seguectl", "collection", "undrop", qualified)
    check_reads(tenant, name)


def test_rest(cluster: LocalCluster, name: str) -> None:
    def send_request(path: str, *options: str, **parameters: Any) -> Any:
        return run_curl(cluster.get_uri(), path, parameters, *options)

    def get_data(path: str, **parameters: Any) -> Any:
        response = send_request(path, dbName=name, **parameters)
        assert response["code"] == 0, response
        return response["data"]

    assert send_request("collections/list", dbName=name)["code"] == 800
    for _ in range(2):
        get_data("databases/create", properties={"database.max.collections": 1})
    assert name in get_data("databases/list")
    get_data("collections/create", collectionName="items", dimension=2)
    get_data("aliases/create", collectionName="items", aliasName="live")
    get_data("entities/insert", collectionName="live", data=ROWS)
    read = {"collectionName": "items", "id": 1, "consistencyLevel": "Strong"}
    response = send_request("entities/get", "--header", f"DB-Name: {name}", **read)
    assert response["data"] == [ROWS[1]]
    assert get_data("aliases/list") == ["live"]
    assert get_data("aliases/describe", aliasName="live") == {
        "aliasName": "live",
        "collectionName": "items",
        "dbName": name,
    }
    second = {"collectionName": "second", "dimension": 2}
    response = send_request("collections/create", dbName=name, **second)
    assert "its database.max.collections is 1" in response["message"]
    get_data("databases/alter", properties={"owner": "ann"})
    get_data("databases/drop_properties", propertyKeys=["database.max.collections"])
    get_data("collections/create", **second)
    assert sorted(get_data("collections/list")) == ["items", "second"]
    properties = get_data("databases/describe")["properties"]
    assert properties == [{"key": "owner", "value": "ann"}]
    for path, parameters, message in (
        ("alter", {"properties": {"database.diskQuota.mb": 1}}, "database.diskQuota"),
        ("alter", {"properties": {"owner": "x" * 3000}}, "the limit is 2048"),
        ("create", {"properties": {"owner": "bo"}}, 'another value of "owner"'),
        ("create", {"dbName": "a.b"}, "letters, digits and underscores"),
        ("drop", {"dbName": "default"}, "always exists"),
    ):
        response = send_request(f"databases/{path}", **{"dbName": name} | parameters)
        assert message in response["message"]


def test_grants_end_at_their_database(tmp_path: Path) -> None:
    with start_cluster(tmp_path, 3, "--secure", "--proxies=2") as started:
        secure = SecureCluster(started.read_state())
        admin, token = secure.admin, f"ann:{PASSWORD}"
        for database in ("shop", "payroll"):
            admin.create_database(database)
            admin.use_database(database)
            admin.create_collection("items", 2, **STRONG)
            admin.insert("items", ROWS)
        admin.create_role("tenant")
        admin.grant_privilege_v2("tenant", "All", "*", "shop")
        grants = admin.describe_role("tenant", db_name="*")["privileges"]
        assert [grant["db_name"] for grant in grants] == ["shop"]
        user = secure.create_user("ann", "tenant")
        assert user.list_databases() == ["default", "shop"]
        assert is_denied(lambda: user.create_collection("other", 2))
        assert is_denied(lambda: user.create_database("other"))
        assert is_denied(lambda: user.grant_role("ann", "admin"))
        assert is_denied(lambda: user.describe_database("payroll"))
        assert is_denied(lambda: user.alter_database_properties("payroll", {"a": "b"}))
        user.use_database("shop")
        user.create_collection("other", 2)
        assert len(user.search("items", QUERIES)[0]) == len(ROWS)
        assert is_denied(lambda: user.rename_collection("other", "moved", "payroll"))

        target: dict[str, Any] = {"dbName": "payroll", "collectionName": "items"}
        search = target | {"data": QUERIES}
        for path, parameters in (
            ("entities/search", search),
            ("collections/drop", target),
            ("collections/describe", target),
        ):
            response = secure.send_request(token, path, **parameters)
            assert "permission denied" in response["message"]
        assert not secure.send_request(token, "collections/list", dbName="payroll")[
            "data"
        ]
        admin.grant_privilege_v2("tenant", "Search", "items", "*")
        assert secure.send_request(token, "entities/search", **search)["code"] == 0
        reader = secure.create_user("bo", "read_only")
        reader.use_database("payroll")
        assert len(reader.query("items", "id >= 0")) == len(ROWS)
