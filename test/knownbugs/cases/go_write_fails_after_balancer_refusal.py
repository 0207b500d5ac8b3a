"""A Go client sets one row to two values in turn. A balancer refuses one first attempt
itself, as Envoy does for a stopped proxy. The control refuses none."""

import pathlib
import sys

from clients_go import build_go_program
from harness import Cluster, report_result
from sdk_runner import run_command

sys.path.append(str(pathlib.Path(__file__).parents[2] / "clients" / "python"))
from grpc_balancer import start_balancer

PROGRAM = """
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/milvus-io/milvus/client/v2/milvusclient"
)

func main() {
	ctx := context.Background()
	client, err := milvusclient.New(ctx, &milvusclient.ClientConfig{Address: os.Args[1]})
	for index := 0; err == nil && index < 3; index++ {
		row := map[string]any{"id": int64(1), "vector": []float32{1, 2}, "in_stock": index != 1}
		_, err = client.Upsert(ctx, milvusclient.NewRowBasedInsertOption("products", row))
	}
	fmt.Println(err)
}
"""
upsert_count = 0


def refuse_third_upsert(method, forward):
    global upsert_count
    upsert_count += method == "Upsert"
    is_refused = method == "Upsert" and upsert_count == 3
    return None if is_refused and "control" not in sys.argv[3:] else forward()


with Cluster("--proxies", 1, "--coordinators", 1) as cluster:
    cluster.create_client().create_collection("products", 2)
    program = build_go_program(cluster, PROGRAM)
    endpoint = f"127.0.0.1:{cluster.base_port}"
    with start_balancer(endpoint, refuse_third_upsert) as address:
        error = run_command([program, address], cluster.directory).splitlines()[-1]
    assert upsert_count >= 3, error
    assert error == "<nil>" or "may be the resend of an equal write" in error, error
    report_result("3 upserts succeed", error, error != "<nil>")
