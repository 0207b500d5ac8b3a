"""The Node SDK does not escape string keys: an acknowledged delete keeps its row, and a query iterator repeats and omits
rows after a key with an apostrophe. The control uses plain keys."""

import sys

from harness import Cluster, count_rows, report_result
from sdk_runner import run_node_program

SOURCE = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
(async () => {
  const client = new MilvusClient({address: process.argv[2]}), iteratedKeys = [];
  for await (const page of await client.queryIterator({collection_name: 'files', batchSize: 2})) iteratedKeys.push(...page.map(row => row.id));
  const deletion = await client.delete({collection_name: 'files', ids: [process.argv[3]]});
  console.log(JSON.stringify({iteratedKeys, deleteCode: deletion.status.code}));
  process.exit(0);
})();
"""

with Cluster() as cluster:
    keys = (
        ["adams", "obrien", "reports/new", "smith"]
        if "control" in sys.argv[3:]
        else ["adams", "o'brien", "reports\\new", "smith"]
    )
    client = cluster.create_client()
    client.create_collection(
        "files",
        dimension=2,
        id_type="string",
        max_length=64,
        consistency_level="Strong",
    )
    client.insert("files", [{"id": key, "vector": [1, 0]} for key in keys])
    result = run_node_program(cluster, SOURCE, keys[2])
    row_count = count_rows(client, "files")
    report_result(
        f"the iterator returns {keys}; 3 rows after an acknowledged delete",
        f"{result}; {row_count} rows",
        result["iteratedKeys"] != keys or result["deleteCode"] == 0 and row_count != 3,
    )
