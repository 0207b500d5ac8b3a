"""The Go client reads a dynamic key as JSON text or not at all, so an upsert of a query's result changes its value.
The control reads it with GetAsString. The argument "explicit" writes the changed values on purpose, with the same requests."""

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

	"github.com/milvus-io/milvus/client/v2/milvusclient"
)

type product struct {
	ID     int64     `milvus:"name:id"`
	Vector []float32 `milvus:"name:vector"`
	Color  string    `milvus:"name:color"`
}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx := context.Background()
	client, err := milvusclient.New(ctx, &milvusclient.ClientConfig{Address: os.Args[1]})
	checkError(err)
	for index, fields := range [][]string{{"vector", "color"}, {"*"}} {
		if slices.Contains(os.Args, "control") {
			fields = []string{"vector", "color"}
		}
		result, err := client.Query(ctx, milvusclient.NewQueryOption("products").
			WithFilter([]string{"id == 0", "id == 1"}[index]).WithOutputFields(fields...))
		checkError(err)
		var rows []*product
		checkError(result.Unmarshal(&rows))
		if slices.Contains(os.Args, "control") {
			rows[0].Color, err = result.GetColumn("color").GetAsString(0)
			checkError(err)
		} else if slices.Contains(os.Args, "explicit") {
			rows[0].Color = []string{`"red"`, ""}[index]
		}
		_, err = client.Upsert(ctx, milvusclient.NewRowBasedInsertOption("products", rows[0]))
		checkError(err)
	}
}
"""

with Cluster() as cluster:
    client, module_directory = cluster.create_client(), cluster.directory / "program"
    module_directory.mkdir()
    (module_directory / "main.go").write_text(SOURCE)
    for name in ("go.mod", "go.sum"):
        shutil.copy(
            pathlib.Path(__file__).resolve().parents[2] / "clients/go" / name,
            module_directory,
        )
    client.create_collection("products", dimension=2, consistency_level="Strong")
    client.insert(
        "products", [{"id": key, "vector": [1, 2], "color": "red"} for key in (0, 1)]
    )
    run_command(
        ["go", "run", "-mod=mod", ".", f"127.0.0.1:{cluster.base_port}", *sys.argv[3:]],
        module_directory,
    )
    expected = ["red", "red"]
    actual = [row["color"] for row in client.query("products", limit=10)]
    report_result(expected, actual, actual != expected)
