"""Node's iterators must return each row once with partition_names, and with db_name."""

from clients_helpers import IS_CONTROL
from harness import Cluster, report_result
from sdk_runner import run_node_program

PROGRAM = """
const { MilvusClient } = require("@zilliz/milvus2-sdk-node");
const [address, isControl] = process.argv.slice(2);
async function listKeys(iterator) {
  const keys = [];
  for await (const page of await iterator) keys.push(...page.map((row) => Number(row.id)));
  return keys;
}
(async () => {
  const [client, shop] = ["default", "shop"].map((database) => new MilvusClient({ address, database, logLevel: "error" }));
  const request = { collection_name: "products", batchSize: 2, output_fields: ["id"] };
  const partition = isControl === "True" ? { filter: "id >= 3" } : { partition_names: ["de"] };
  const caller = isControl === "True" ? shop : client;
  console.log(JSON.stringify({
    "query of a partition": await listKeys(shop.queryIterator({ ...request, ...partition })),
    "query with db_name": await listKeys(caller.queryIterator({ ...request, db_name: "shop" })),
    "search with db_name": await listKeys(caller.searchIterator({ ...request, db_name: "shop", data: [0, 0] })),
  }));
  process.exit(0);
})();
"""

with Cluster(generation=3) as cluster:
    client = cluster.create_client()
    client.create_database("shop")
    shop, rows = (
        cluster.create_client(db_name="shop"),
        [{"id": key, "vector": [key, 0]} for key in range(6)],
    )
    for owner in client, shop:
        owner.create_collection(
            "products", 2, metric_type="L2", consistency_level="Strong"
        )
        owner.insert("products", rows[:3])
    shop.create_partition("products", "de")
    shop.insert("products", rows[3:], partition_name="de")
    expected = {
        "query of a partition": [3, 4, 5],
        "query with db_name": list(range(6)),
        "search with db_name": list(range(6)),
    }
    keys = run_node_program(cluster, PROGRAM, IS_CONTROL)
    report_result(expected, keys, keys != expected)
