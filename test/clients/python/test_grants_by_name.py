"""Checks what a grant covers after its name has passed to another collection."""

from collections.abc import Iterator

import pytest
from local_cluster import start_cluster
from test_users import ROWS, SecureCluster, is_denied


@pytest.fixture(scope="module")
def secure(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SecureCluster]:
    directory = tmp_path_factory.mktemp("grants")
    with start_cluster(directory, 3, "--secure", "--proxies=2") as cluster:
        yield SecureCluster(cluster.read_state())


def test_user_cannot_rename_a_collection_into_its_grant(secure: SecureCluster) -> None:
    admin = secure.admin
    admin.create_database("sandbox")
    admin.create_collection("salaries", 2)
    admin.insert("salaries", ROWS)
    admin.create_role("renamer")
    admin.grant_privilege_v2("renamer", "RenameCollection", "*", db_name="*")
    admin.grant_privilege_v2("renamer", "Query", "reports")
    admin.grant_privilege_v2("renamer", "Query", "*", db_name="sandbox")
    client = secure.create_user("deployer", "renamer")
    assert is_denied(lambda: client.rename_collection("salaries", "reports"))
    assert is_denied(
        lambda: client.rename_collection("salaries", "salaries", target_db="sandbox")
    )
    client.rename_collection("salaries", "wages")
    assert is_denied(lambda: client.query("wages", "id >= 0"))
