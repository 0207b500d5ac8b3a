"""Runs the code blocks of the README and the guides, in their order, on local clusters."""

import json
import os
import re
import subprocess
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pymilvus
import pytest
from local_cluster import BIN_DIRECTORY, LocalCluster, reserve_ports, start_cluster
from pymilvus import DataType, MilvusClient

REPOSITORY = Path(__file__).parents[3]
VECTOR = [0.1, 0.2, 0.3]


class ManualReader:
    """Runs pages in one working directory, with one Python namespace."""

    def __init__(self, directory: Path, replacements: dict[str, str]) -> None:
        self.directory, self.replacements = directory, replacements
        self.environment = {
            **os.environ,
            "PATH": f"{BIN_DIRECTORY}:{os.environ['PATH']}",
        }
        self.names: dict[str, Any] = {**vars(pymilvus), "uuid": uuid}

    def run_shell(self, script: str) -> str:
        result = subprocess.run(
            ["bash", "-euo", "pipefail", "-c", script],
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=120,
            check=False,
        )
        assert result.returncode == 0, f"{script}\n{result.stdout}{result.stderr}"
        # curl exits with status 0 after an error response.
        assert "curl" not in script or json.loads(result.stdout)["code"] == 0, (
            result.stdout
        )
        return result.stdout

    def upload_object(self, path: str, content: str) -> None:
        environment = self.environment
        user = (
            f"{environment['SEGUE_S3_ACCESS_KEY']}:{environment['SEGUE_S3_SECRET_KEY']}"
        )
        command = [
            "curl",
            "--fail",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--user",
            user,
            "-X",
            "PUT",
        ]
        command += [
            "-H",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            "--data-binary",
            content,
        ]
        subprocess.run(
            [*command, f"{environment['SEGUE_S3_ENDPOINT']}/{path}"], check=True
        )

    def run_page(self, path: str, end_heading: str = "no heading") -> str:
        """Runs each sh and python block before end_heading, except `make`, and returns the shell's output."""
        page = (REPOSITORY / path).read_text().partition(end_heading)[0]
        for text, replacement in self.replacements.items():
            page = page.replace(text, replacement)
        blocks = re.findall(r"(?ms)^```(sh|python)\n(.*?)^```", page)
        assert blocks, path
        output = ""
        for language, code in blocks:
            if language == "python":
                exec(code, self.names)  # noqa: S102
            else:
                output += self.run_shell(re.sub(r"(?m)^make .*", "", code))
        return output


@pytest.mark.parametrize(
    ("path", "directory"),
    [("README.md", "/tmp/segue"), ("docs/guide/development.md", "/tmp/cluster")],
)
def test_upgrade_of_a_local_cluster(
    tmp_path: Path, capsys: pytest.CaptureFixture[str], path: str, directory: str
) -> None:
    cluster = LocalCluster(tmp_path / "cluster")
    with reserve_ports() as port:
        replacements = {
            directory: str(cluster.directory),
            " --base-port 19530": "",
            "segue-dev up ": f"segue-dev up --base-port {port} ",
            "19530": str(port),
            "bin/segue": "segue",
        }
        try:
            output = ManualReader(tmp_path, replacements).run_page(
                path, "## Services on separate machines"
            )
        finally:
            cluster.run_command("segue-dev", "down")
    assert "gate" in output
    assert path != "README.md" or "'color': 'red'" in capsys.readouterr().out


@pytest.fixture
def reader(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[ManualReader]:
    """A reader whose commands reach a new cluster, and a store with the buckets that the pages name."""
    generation = getattr(request, "param", 2)
    with start_cluster(tmp_path / "cluster", generation) as cluster:
        state = cluster.read_state()
        store = state["object_store"]
        endpoint = state["endpoint"]
        started = ManualReader(
            tmp_path,
            {
                "127.0.0.1:19530": endpoint,
                "proxy:19530": endpoint,
                "example-segue": store["bucket"],
            },
        )
        started.environment |= {
            "TOKEN": "",
            "SEGUE_ENDPOINT": endpoint,
            "SEGUE_S3_ENDPOINT": store["endpoint"],
            "SEGUE_S3_ACCESS_KEY": store["access_key"],
            "SEGUE_S3_SECRET_KEY": store["secret_key"],
        }
        for bucket in ("lake", "example-backups"):
            (cluster.directory / "data/store" / bucket).mkdir()
        started.names["client"] = MilvusClient(cluster.get_uri(), timeout=60)
        started.names["uri"] = cluster.get_uri()
        yield started
        started.names["client"].close()


def count_rows(client: MilvusClient, name: str) -> int:
    return client.query(
        name, "", output_fields=["count(*)"], consistency_level="Strong"
    )[0]["count(*)"]


def test_clients_files_snapshots_backups_and_aliases(reader: ManualReader) -> None:
    client = reader.names["client"]
    client.create_collection("source", dimension=3)
    client.insert("source", [{"id": 1, "vector": VECTOR, "color": "red"}])
    reader.run_shell("seguectl export products.parquet --collection source")
    row = {"id": 2, "emb": [3, 2, 1], "html": "<p>"}
    (reader.directory / "part-1.jsonl").write_text(json.dumps(row))
    reader.upload_object("lake/products/part-1.jsonl", '{"id": 3, "vector": [3, 1, 1]}')
    (reader.directory / "base.fvecs").write_bytes(
        np.int32(3).tobytes() + np.array(VECTOR, np.float32).tobytes()
    )
    reader.run_page("docs/guide/import-export.md")
    assert (count_rows(client, "products"), count_rows(client, "sift")) == (3, 1)

    client.create_collection("events", dimension=3, auto_id=True)
    reader.names["rows"] = [{"vector": VECTOR}]
    assert '"id":1' in reader.run_page("docs/guide/clients.md")
    assert count_rows(client, "events") == 1

    reader.run_page("docs/operations/snapshots.md")
    assert count_rows(client, "products_restored") == 3
    reader.run_page("docs/operations/backups.md")
    assert "complete" in reader.run_shell(
        "seguectl backup list --location s3://example-backups/shop"
    )

    client.rename_collection("products_restored", "products_v2")
    client.create_collection("staging", dimension=3)
    client.drop_collection("staging")
    reader.run_page("docs/guide/collections.md")
    assert client.describe_alias("live")["collection_name"] == "products_v2"
    assert count_rows(client, "products") == 3


def test_grouped_and_hybrid_search(reader: ManualReader) -> None:
    client = reader.names["client"]
    schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True)
    indexes = client.prepare_index_params()
    for field in ("image", "text"):
        schema.add_field(field, DataType.FLOAT_VECTOR, dim=2)
        indexes.add_index(field, index_type="AUTOINDEX", metric_type="COSINE")
    schema.add_field("parent_id", DataType.INT64).add_field("stock", DataType.INT64)
    client.create_collection(
        "products", schema=schema, index_params=indexes, consistency_level="Strong"
    )
    client.insert(
        "products",
        [{"id": 1, "image": [1, 2], "text": [2, 1], "parent_id": 7, "stock": 1}],
    )
    reader.names |= {"image_vector": [1.0, 2.0], "text_vector": [2.0, 1.0]}
    assert '"id":1' in reader.run_page("docs/guide/grouped-and-hybrid-search.md")


@pytest.mark.parametrize("reader", [3], indirect=True)
def test_guides_of_generation_3(reader: ManualReader) -> None:
    client = reader.names["client"]
    schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True)
    reader.names |= {"schema": schema, "indexes": client.prepare_index_params()}
    reader.run_page("docs/guide/text-search.md")
    client.drop_collection("products")

    for name in ("products", "sessions"):
        client.create_collection(name, dimension=3)
    client.insert("products", [{"id": 7, "vector": VECTOR}])
    reader.names |= {"rows": [{"id": 8, "vector": VECTOR}], "vector": VECTOR}
    reader.run_page("docs/guide/schema-changes.md")
    rows = client.query("products", "id > 0", ["tier"], consistency_level="Strong")
    assert list(rows) == [{"id": 7, "tier": "gold"}]

    reader.run_page("docs/guide/databases.md")
    assert sorted(reader.names["shop"].list_collections()) == ["copy", "products"]
    reader.names["shop"].close()
