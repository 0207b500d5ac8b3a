"""BIN_DIRECTORY BASE_PORT [control]. Node's query iterator returns more rows than its limit if batchSize is larger. The control has a smaller batchSize."""

import sys

from harness import Cluster, report_result
from sdk_runner import run_node_program

NODE_SOURCE = """
const { MilvusClient } = require("@zilliz/milvus2-sdk-node");
(async () => {
  let rowCount = 0;
  const client = new MilvusClient({ address: process.argv[2], logLevel: "error" });
  for await (const page of await client.queryIterator({ collection_name: "items", limit: 30, batchSize: Number(process.argv[3]) })) rowCount += page.length;
  console.log(rowCount);
  process.exit(0);
})();
"""
with Cluster(
    "--proxies",
    1,
    "--coordinators",
    1,
    "--query-nodes",
    1,
    "--data-nodes",
    1,
    generation=3,
) as cluster:
    client = cluster.create_client()
    client.create_collection("items", 2, consistency_level="Strong")
    client.insert("items", [{"id": key, "vector": [1, 2]} for key in range(200)])
    row_count = run_node_program(
        cluster, NODE_SOURCE, 10 if "control" in sys.argv[3:] else 100
    )
    report_result("30 rows", f"{row_count} rows", row_count != 30)
