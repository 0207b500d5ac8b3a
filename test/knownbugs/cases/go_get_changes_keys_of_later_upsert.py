"""The Go client's Get puts quotes around the strings of the caller's key slice, so an upsert with that slice writes another row.
The control passes a copy to Get. MILVUS_GO_MODULE may name a directory with go.mod and go.sum."""

import os
import pathlib
import shutil
import sys

from harness import Cluster, report_result
from sdk_runner import run_command

SOURCE = """package main

import (
	"context"
	"os"
	"slices"

	"github.com/milvus-io/milvus/client/v2/column"
	"github.com/milvus-io/milvus/client/v2/milvusclient"
)

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx := context.Background()
	client, err := milvusclient.New(ctx, &milvusclient.ClientConfig{Address: os.Args[1]})
	checkError(err)
	keys := []string{"sku1"}
	readKeys := keys
	if slices.Contains(os.Args, "control") {
		readKeys = slices.Clone(keys)
	}
	_, err = client.Get(ctx, milvusclient.NewQueryOption("products").WithIDs(column.NewColumnVarChar("id", readKeys)))
	checkError(err)
	_, err = client.Upsert(ctx, milvusclient.NewColumnBasedInsertOption("products").
		WithVarcharColumn("id", keys).WithFloatVectorColumn("vector", 2, [][]float32{{3, 4}}))
	checkError(err)
}
"""

with Cluster() as cluster:
    client, module_directory = cluster.create_client(), cluster.directory / "program"
    module_directory.mkdir()
    (module_directory / "main.go").write_text(SOURCE)
    if source_directory := os.environ.get("MILVUS_GO_MODULE"):
        [
            shutil.copy(pathlib.Path(source_directory) / name, module_directory)
            for name in ("go.mod", "go.sum")
        ]
    else:
        (module_directory / "go.mod").write_text(
            "module program\n\ngo 1.26\n\nrequire github.com/milvus-io/milvus/client/v2 v2.6.2\n"
        )
    client.create_collection(
        "products",
        dimension=2,
        id_type="string",
        max_length=64,
        consistency_level="Strong",
    )
    client.insert("products", [{"id": "sku1", "vector": [1, 2]}])
    run_command(
        ["go", "run", "-mod=mod", ".", f"127.0.0.1:{cluster.base_port}", *sys.argv[3:]],
        module_directory,
    )
    expected, rows = (
        [{"id": "sku1", "vector": [3, 4]}],
        list(client.query("products", limit=10)),
    )
    report_result(expected, rows, rows != expected)
