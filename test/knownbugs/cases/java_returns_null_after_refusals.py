"""The Java SDK returns null instead of throwing if a load balancer refuses every attempt of a write.
The control has maxRetryTimes(1), which bypasses the SDK's retry loop."""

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
    client.retryConfig(RetryConfig.builder().maxRetryTimes(Integer.parseInt(arguments[2])).build());
    try {
      client.delete(DeleteReq.builder().collectionName("products").filter("id in [0]").build());
      System.out.println("false");
    } catch (MilvusClientException error) {
      System.out.println("true");
    }
    System.exit(0);
  }
}
"""

with (
    Cluster() as cluster,
    start_balancer(
        f"127.0.0.1:{cluster.base_port}",
        lambda method, forward: None if method == "Delete" else forward(),
    ) as address,
):
    create_products(cluster.create_client(), 1)
    attempt_count = 1 if "control" in sys.argv[3:] else 2
    has_thrown = run_java_program(cluster, SOURCE, address, attempt_count)
    report_result("an exception", f"exception: {has_thrown}", not has_thrown)
