"""The Node SDK's queryIterator sends `id > CURSOR && A or B`, so each page has the first rows of B again.
The control puts the filter in parentheses."""

import sys

from harness import Cluster, report_result
from product_rows import create_products
from sdk_runner import run_node_program

SOURCE = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({address: process.argv[2]});
(async () => {
  const keys = [];
  for await (const page of await client.queryIterator({collection_name: 'products', batchSize: 2, filter: process.argv[3]})) {
    keys.push(...page.map(row => Number(row.id)));
  }
  return keys;
})().then(result => { console.log(JSON.stringify(result)); process.exit(0); });
"""

with Cluster() as cluster:
    expected = [row["id"] for row in create_products(cluster.create_client(), 6)]
    expression = "id % 2 == 0 or id % 2 == 1"
    if "control" in sys.argv[3:]:
        expression = f"({expression})"
    actual = run_node_program(cluster, SOURCE, expression)
    assert actual, "the call has returned no row"
    report_result(expected, actual, actual != expected)
