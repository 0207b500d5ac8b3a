"""Checks users, roles and privileges through pymilvus and REST, on a cluster with tokens."""

import functools
import itertools
import random
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import grpc
import pytest
from lifecycle import restore_backup
from local_cluster import start_cluster
from pymilvus import MilvusClient, MilvusException
from test_rest import run_curl

PASSWORD = "pässword:1"
ROWS = [{"id": key, "vector": [1.0, float(key)]} for key in range(3)]
QUERIES = [[1.0, 0.0]]


class SecureCluster:
    def __init__(self, state: dict[str, Any]) -> None:
        self.state = state
        self.uris = [f"https://{address}" for address in state["proxies"]]
        self.admin = self.connect(state["token"])

    def connect(self, token: str, proxy_index: int = 0) -> MilvusClient:
        uri = self.uris[proxy_index]
        return MilvusClient(uri, token=token, server_pem_path=self.state["ca_file"])

    def create_user(self, name: str, role: str) -> MilvusClient:
        """Returns a client of the new user on the proxy that has not stored it."""
        self.admin.create_user(name, PASSWORD)
        self.admin.grant_role(name, role)
        return self.connect(f"{name}:{PASSWORD}", 1)

    def send_request(self, token: str, path: str, **parameters: Any) -> Any:
        options = ["--cacert", self.state["ca_file"]]
        options += ["--header", f"Authorization: Bearer {token}"]
        return run_curl(self.uris[0], path, parameters, *options)


@pytest.fixture(scope="module")
def secure(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SecureCluster]:
    directory = tmp_path_factory.mktemp("users")
    with start_cluster(directory, 1, "--secure", "--proxies=2") as cluster:
        started = SecureCluster(cluster.read_state())
        for name in ["products", "salaries"]:
            started.admin.create_collection(name, 2, consistency_level="Strong")
            started.admin.insert(name, ROWS)
        yield started


def is_denied(call: Callable[[], object]) -> bool:
    try:
        call()
    except (grpc.RpcError, MilvusException) as error:
        assert "permission denied" in str(error)
        return True
    return False


def test_read_only_user_changes_nothing(secure: SecureCluster) -> None:
    client = secure.create_user("storefront", "read_only")
    assert len(client.search("products", QUERIES)[0]) == len(ROWS)
    assert len(client.query_iterator("products").next()) == len(ROWS)
    assert len(client.search_iterator("products", QUERIES).next()) == len(ROWS)
    assert client.describe_user("storefront")["roles"] == ("read_only",)
    assert is_denied(lambda: client.insert("products", ROWS))
    assert is_denied(lambda: client.upsert("products", ROWS))
    assert is_denied(lambda: client.delete("products", ids=[1]))
    assert is_denied(lambda: client.release_collection("products"))
    assert is_denied(lambda: client.rename_collection("products", "other"))
    assert is_denied(lambda: client.drop_collection("products"))
    assert is_denied(lambda: client.grant_role("storefront", "admin"))
    application = secure.connect(secure.state["application_token"])
    assert is_denied(lambda: application.create_user("other", PASSWORD))
    assert len(application.query("products", "id >= 0")) == len(ROWS)


def test_grant_covers_one_collection_until_it_is_revoked(secure: SecureCluster) -> None:
    admin = secure.admin
    admin.create_role("searcher")
    client = secure.create_user("partner", "searcher")
    assert client.list_collections() == []
    admin.grant_privilege_v2("searcher", "Search", "products")
    admin.create_alias("products", "current")

    def search(name: str) -> object:
        return client.search(name, QUERIES, consistency_level="Bounded")

    # A proxy serves a repeated search on another path, from the plan of any earlier caller.
    operator = secure.connect(secure.state["token"], 1)
    for _ in range(3):
        operator.search("salaries", QUERIES, consistency_level="Bounded")
        assert not is_denied(lambda: search("current"))
        assert is_denied(lambda: search("salaries"))
    assert client.list_collections() == ["products"]
    assert is_denied(lambda: client.describe_collection("salaries"))
    assert is_denied(lambda: client.query("products", "id >= 0"))
    admin.alter_alias("salaries", "current")
    assert is_denied(lambda: search("current"))

    admin.revoke_privilege_v2("searcher", "Search", "products")
    deadline = time.monotonic() + 60
    while not is_denied(lambda: search("products")):
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_rest_manages_and_enforces_grants(secure: SecureCluster) -> None:
    def manage(path: str, **parameters: Any) -> Any:
        response = secure.send_request(secure.state["token"], path, **parameters)
        assert response["code"] == 0, response
        return response["data"]

    def get_code(password: str, path: str, name: str) -> int:
        parameters = {"collectionName": name, "data": ROWS}
        return secure.send_request(f"pricing:{password}", path, **parameters)["code"]

    manage("users/create", userName="pricing", password="first-password")
    manage("roles/create", roleName="writer")
    manage("users/grant_role", userName="pricing", roleName="writer")
    grant = {
        "objectType": "Collection",
        "objectName": "products",
        "privilege": "Upsert",
    }
    manage("roles/grant_privilege", roleName="writer", **grant)
    assert manage("users/describe", userName="pricing") == ["writer"]
    assert grant.items() <= manage("roles/describe", roleName="writer")[0].items()
    assert get_code("first-password", "entities/upsert", "products") == 0
    assert get_code("first-password", "entities/upsert", "salaries") == 1401
    assert get_code("first-password", "entities/insert", "products") == 1401
    manage("users/update_password", userName="pricing", newPassword="second-password")
    assert get_code("first-password", "entities/upsert", "products") == 1800
    assert get_code("second-password", "entities/upsert", "products") == 0
    manage("users/drop", userName="pricing")
    assert get_code("second-password", "entities/upsert", "products") == 1800


def test_random_grants_agree_with_the_model_across_a_backup(tmp_path: Path) -> None:
    generator, names = random.Random(1), ["products", "salaries"]
    users, roles = ["first", "second"], ["red", "green", "blue"]
    calls: dict[str, Callable[[MilvusClient, str], object]] = {
        "Search": lambda client, name: client.search(name, [[0, 0]]),
        "Query": lambda client, name: client.query(name, "id >= 0"),
        "Delete": lambda client, name: client.delete(name, filter="id < 0"),
        "Upsert": lambda client, name: client.upsert(name, ROWS),
    }
    memberships: set[tuple[str, str]] = set()
    grants: set[tuple[str, str, str]] = set()

    def check_permissions(secure: SecureCluster) -> None:
        # A revocation is immediate only on the proxy of the administrator.
        for user, privilege, name in itertools.product(users, calls, names):
            client = secure.connect(f"{user}:{PASSWORD}")
            is_permitted = any(
                (user, role) in memberships and (role, privilege, scope) in grants
                for role, scope in itertools.product(roles, [name, "*"])
            )
            call = functools.partial(calls[privilege], client, name)
            assert is_denied(call) != is_permitted, (user, privilege, name)

    with start_cluster(tmp_path / "cluster", 3, "--secure") as cluster:
        secure = SecureCluster(cluster.read_state())
        admin = secure.admin
        for name in names:
            admin.create_collection(name, 2)
        for user in users:
            admin.create_user(user, PASSWORD)
        for role in roles:
            admin.create_role(role)
        for step in range(60):
            user, role = generator.choice(users), generator.choice(roles)
            grant = (
                role,
                generator.choice(list(calls)),
                generator.choice([*names, "*"]),
            )
            if step % 20 == 10:
                admin.drop_role(role, force_drop=True)
                admin.create_role(role)
                memberships -= {pair for pair in memberships if pair[1] == role}
                grants -= {other for other in grants if other[0] == role}
            elif step % 3 == 0:
                is_member = (user, role) in memberships
                (admin.revoke_role if is_member else admin.grant_role)(user, role)
                memberships ^= {(user, role)}
            else:
                is_granted = grant in grants
                (admin.revoke_privilege_v2 if is_granted else admin.grant_privilege_v2)(
                    *grant
                )
                grants ^= {grant}
            if step % 4 == 3:
                check_permissions(secure)
        assert memberships and grants
        with restore_backup(cluster, "users", tmp_path, "--secure") as restored:
            check_permissions(SecureCluster(restored.read_state()))
