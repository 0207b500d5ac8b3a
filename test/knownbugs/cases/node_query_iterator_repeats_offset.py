"""The Node SDK's queryIterator applies its offset to each page.
The control omits the first row with a filter."""

import sys

from harness import Cluster, report_result
from product_rows import create_products
from sdk_runner import run_node_program

SOURCE = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({address: process.argv[2]});
const isControl = process.argv[3] === 'control', collection_name = 'products';
(async () => {
  const options = isControl ? {filter: 'id >= 1'} : {filter: 'id >= 0', offset: 1}, keys = [];
  for await (const page of await client.queryIterator({collection_name, batchSize: 2, ...options})) {
    keys.push(...page.map(row => Number(row.id)));
  }
  return keys;
})().then(result => { console.log(JSON.stringify(result)); process.exit(0); });
"""

with Cluster() as cluster:
    rows = create_products(cluster.create_client(), 6)
    expected = [row["id"] for row in rows[1:]]
    actual = run_node_program(cluster, SOURCE, *sys.argv[3:])
    assert actual, "the call has returned no row"
    report_result(expected, actual, actual != expected)
