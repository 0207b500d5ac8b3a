"""In Java and Go, a new query iterator pages by the primary key of its alias's former collection, and silently omits rows.
The Java, Node and Go clients each read through the alias, move it, and then start an iterator. In the control, both collections have the key id.
With the argument absent, the new collection has no field id, and each iterator is stopped after 50 pages."""

import json
import sys

from clients_go import build_go_program
from harness import Cluster, report_result
from pymilvus import DataType
from sdk_runner import run_command, run_java_program, run_node_program

IS_CONTROL = sys.argv[3:] == ["control"]
ROW_COUNT, LACKS_FORMER_KEY = 200, sys.argv[3:] == ["absent"]
JAVA_SOURCE = """
import io.milvus.v2.client.*;
import io.milvus.v2.service.utility.request.AlterAliasReq;
import io.milvus.v2.service.vector.request.*;
import java.util.*;
public class Program {
  public static void main(String[] arguments) {
    var client = new MilvusClientV2(ConnectConfig.builder().uri(arguments[0]).build());
    client.get(GetReq.builder().collectionName("live").ids(List.of(1)).build());
    client.alterAlias(AlterAliasReq.builder().collectionName("products_v2").alias("live").build());
    List<Object> keys = new ArrayList<>();
    try {
      var iterator = client.queryIterator(QueryIteratorReq.builder().collectionName("live").batchSize(20).outputFields(List.of("*")).build());
      for (var page = iterator.next(); !page.isEmpty() && keys.size() < 1000; page = iterator.next()) page.forEach(row -> keys.add(row.get("sku")));
    } catch (RuntimeException error) {
      keys.add(-1);
    }
    System.out.println(keys);
    System.exit(0);
  }
}
"""
NODE_SOURCE = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
(async () => {
  const client = new MilvusClient({address: process.argv[2]}), keys = [];
  await client.search({collection_name: 'live', data: [1, 1], limit: 1});
  await client.alterAlias({collection_name: 'products_v2', alias: 'live'});
  try {
    let pageCount = 0;
    for await (const page of await client.queryIterator({collection_name: 'live', batchSize: 20, output_fields: ['*']})) {
      keys.push(...page.map(row => Number(row.sku)));
      if (++pageCount === 50) break;
    }
  } catch (error) {
    keys.push(-1);
  }
  console.log(JSON.stringify(keys));
  process.exit(0);
})();
"""
GO_SOURCE = """
package main
import ("context"; "encoding/json"; "io"; "os"; "github.com/milvus-io/milvus/client/v2/milvusclient")
func main() {
  ctx, keys := context.Background(), []int64{}
  client, err := milvusclient.New(ctx, &milvusclient.ClientConfig{Address: os.Args[1]})
  if err == nil { _, err = client.Query(ctx, milvusclient.NewQueryOption("live").WithLimit(1)) }
  if err == nil { err = client.AlterAlias(ctx, milvusclient.NewAlterAliasOption("live", "products_v2")) }
  if err != nil { panic(err) }
  iterator, err := client.QueryIterator(ctx, milvusclient.NewQueryIteratorOption("live").WithBatchSize(20).WithOutputFields("*"))
  for err == nil && len(keys) < 1000 {
    var page milvusclient.ResultSet
    if page, err = iterator.Next(ctx); err == nil { keys = append(keys, page.GetColumn("sku").FieldData().GetScalars().GetLongData().GetData()...) }
  }
  if err != nil && err != io.EOF { keys = append(keys, -1) }
  json.NewEncoder(os.Stdout).Encode(keys)
}
"""
with Cluster(generation=3) as cluster:
    client = cluster.create_client()
    client.create_collection("products", 2)
    schema = (
        client.create_schema()
        .add_field("sku", DataType.INT64, is_primary=not IS_CONTROL)
        .add_field("vector", DataType.FLOAT_VECTOR, dim=2)
    )
    if not LACKS_FORMER_KEY:
        schema.add_field("id", DataType.INT64, is_primary=IS_CONTROL)
    client.create_collection("products_v2", schema=schema)
    client.insert(
        "products_v2",
        [
            {"sku": key, "vector": [1, 1]}
            | ({} if LACKS_FORMER_KEY else {"id": key * 37 % ROW_COUNT})
            for key in range(ROW_COUNT)
        ],
    )
    client.create_alias("products", "live")
    programs = {
        "Java": lambda: run_java_program(cluster, JAVA_SOURCE),
        "Node": lambda: run_node_program(cluster, NODE_SOURCE),
        "Go": lambda: json.loads(
            run_command(
                [
                    build_go_program(cluster, GO_SOURCE),
                    f"127.0.0.1:{cluster.base_port}",
                ],
                cluster.directory,
            )
        ),
    }
    keys_by_sdk = {}
    for sdk, run_program in programs.items():
        client.alter_alias("products", "live")
        keys_by_sdk[sdk] = run_program()
# The key -1 marks an error.
outcomes = {
    sdk: "an error" if -1 in keys else f"{len(keys)} rows, {len(set(keys))} distinct"
    for sdk, keys in keys_by_sdk.items()
}
report_result(
    f"{ROW_COUNT} distinct rows, or an error",
    outcomes,
    any(
        sorted(keys) != list(range(ROW_COUNT)) and (IS_CONTROL or -1 not in keys)
        for keys in keys_by_sdk.values()
    ),
)
