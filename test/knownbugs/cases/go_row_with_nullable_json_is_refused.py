"""The Go client refuses a row-based write with a value for a nullable JSON field, depending on the order of a map.
The control uses column-based writes."""

import pathlib
import shutil
import sys

from harness import Cluster, report_result
from pymilvus import DataType
from sdk_runner import run_command

SOURCE = """package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/milvus-io/milvus/client/v2/column"
	"github.com/milvus-io/milvus/client/v2/milvusclient"
)

func main() {
	ctx := context.Background()
	client, err := milvusclient.New(ctx, &milvusclient.ClientConfig{Address: os.Args[1]})
	if err != nil {
		panic(err)
	}
	for key := range int64(30) {
		vector, details := []float32{1, 2}, []byte(`{"size":1}`)
		var option milvusclient.UpsertOption = milvusclient.NewRowBasedInsertOption("products",
			map[string]any{"id": key, "vector": vector, "details": details})
		if slices.Contains(os.Args, "control") {
			option = milvusclient.NewColumnBasedInsertOption("products", column.NewColumnJSONBytes("details", [][]byte{details})).
				WithInt64Column("id", []int64{key}).WithFloatVectorColumn("vector", 2, [][]float32{vector})
		}
		if _, err := client.Upsert(ctx, option); err != nil {
			fmt.Println("error:", err)
		}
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
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=2)
    schema.add_field("details", DataType.JSON, nullable=True)
    client.create_collection("products", schema=schema, consistency_level="Strong")
    lines = run_command(
        ["go", "run", "-mod=mod", ".", f"127.0.0.1:{cluster.base_port}", *sys.argv[3:]],
        module_directory,
    ).splitlines()
    errors = [line for line in lines if line.startswith("error:")]
    has_other_error = any("column size not match" not in error for error in errors)
    row_count = len(client.query("products", 'details["size"] == 1'))
    if has_other_error or row_count + len(errors) != 30:
        raise RuntimeError(f"unexpected result: {row_count} rows, errors {errors}")
    report_result("0 errors", f"{len(errors)} errors", bool(errors))
