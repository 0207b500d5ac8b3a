"""The Java SDK silently discards a misspelled field of an upsert, and the partitionName of a get. The control spells the field right, and uses query."""

from clients_helpers import IS_CONTROL, read_rows
from harness import Cluster, report_result
from pymilvus import DataType
from sdk_runner import run_java_program

SOURCE = """
import io.milvus.v2.client.*;
import io.milvus.v2.service.vector.request.*;
import java.util.List;
public class Program {
  public static void main(String[] arguments) {
    var client = new MilvusClientV2(ConnectConfig.builder().uri(arguments[0]).build());
    boolean isControl = arguments[1].equals("True"), isAcknowledged = true;
    var row = com.google.gson.JsonParser.parseString("{id: 1, vector: [1, 2], " + (isControl ? "price" : "Price") + ": 7}").getAsJsonObject();
    try {
      client.upsert(UpsertReq.builder().collectionName("products").data(List.of(row)).build());
    } catch (RuntimeException error) {
      isAcknowledged = false;
    }
    var rows = isControl
        ? client.query(QueryReq.builder().collectionName("products").partitionNames(List.of("de")).ids(List.of(1)).build()).getQueryResults()
        : client.get(GetReq.builder().collectionName("products").partitionName("de").ids(List.of(1)).build()).getGetResults();
    System.out.println("[" + isAcknowledged + ", " + rows.size() + "]");
    System.exit(0);
  }
}
"""
with Cluster(generation=3) as cluster:
    client = cluster.create_client()
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True).add_field(
        "vector", DataType.FLOAT_VECTOR, dim=2
    ).add_field("price", DataType.INT64, nullable=True)
    client.create_collection("products", schema=schema)
    client.create_partition("products", "de")
    client.insert("products", [{"id": 1, "vector": [1, 2], "price": 5}])
    is_acknowledged, partition_row_count = run_java_program(cluster, SOURCE, IS_CONTROL)
    price = read_rows(cluster, "products", ["price"])[0]["price"]
report_result(
    "the price 7 or a refusal, and 0 rows in the partition de",
    f"acknowledged {is_acknowledged}, the price {price}, and {partition_row_count} rows in de",
    is_acknowledged and price != 7 or partition_row_count != 0,
)
