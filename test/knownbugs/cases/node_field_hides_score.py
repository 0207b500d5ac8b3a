"""In a hit of the Node SDK, a field named score replaces the score.
The control does not request that field."""

import sys

from harness import Cluster, report_result
from product_rows import create_products
from sdk_runner import run_node_program

SOURCE = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({address: process.argv[2]});
const isControl = process.argv[3] === 'control', collection_name = 'products';
(async () => {
  const {results} = await client.search({
    collection_name, data: [0, 0], metric_type: 'L2', output_fields: isControl ? ['id'] : undefined});
  return results.map(hit => hit.score);
})().then(result => { console.log(JSON.stringify(result)); process.exit(0); });
"""

with Cluster() as cluster:
    rows = create_products(cluster.create_client(), 6)
    expected = [row["vector"][0] ** 2 for row in rows]
    actual = run_node_program(cluster, SOURCE, *sys.argv[3:])
    assert actual, "the call has returned no row"
    report_result(expected, actual, actual != expected)
