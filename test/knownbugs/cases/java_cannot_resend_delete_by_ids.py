"""The Java SDK stores the filter of a delete by ids in its request, and so refuses its own resend.
The control passes the filter."""

import itertools
import pathlib
import sys

from harness import Cluster, report_result
from product_rows import create_products
from sdk_runner import run_java_program

sys.path.append(str(pathlib.Path(__file__).parents[2] / "clients" / "python"))
from grpc_balancer import start_balancer

SOURCE = """
import io.milvus.v2.client.*;
import io.milvus.v2.exception.MilvusClientException;
import io.milvus.v2.service.vector.request.DeleteReq;

public class Program {
  public static void main(String[] arguments) {
    var client = new MilvusClientV2(ConnectConfig.builder().uri("http://" + arguments[1]).build());
    var request = DeleteReq.builder().collectionName("products");
    try {
      client.delete((arguments.length > 2 ? request.filter("id in [0]") : request.ids(java.util.List.of(0L))).build());
      System.out.println("null");
    } catch (MilvusClientException error) {
      System.out.println(new com.google.gson.Gson().toJson(error.getMessage()));
    }
    System.exit(0);
  }
}
"""
attempt_indexes = itertools.count()


def refuse_first_delete(method, forward):
    return None if method == "Delete" and next(attempt_indexes) == 0 else forward()


with (
    Cluster() as cluster,
    start_balancer(f"127.0.0.1:{cluster.base_port}", refuse_first_delete) as address,
):
    create_products(cluster.create_client(), 1)
    error = run_java_program(cluster, SOURCE, address, *sys.argv[3:])
    report_result("no error", error or "no error", error is not None)
