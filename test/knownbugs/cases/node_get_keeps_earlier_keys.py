"""The Node SDK's get stores its filter in the request, so a second call ignores new keys.
The control passes a copy of the request."""

import sys

from harness import Cluster, report_result
from product_rows import create_products
from sdk_runner import run_node_program

SOURCE = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({address: process.argv[2]});
const isControl = process.argv[3] === 'control', collection_name = 'products';
(async () => {
  const request = {collection_name, ids: [1]};
  await client.get(isControl ? {...request} : request);
  request.ids = [2];
  return (await client.get(request)).data.map(row => Number(row.id));
})().then(result => { console.log(JSON.stringify(result)); process.exit(0); });
"""

with Cluster() as cluster:
    rows = create_products(cluster.create_client(), 6)
    expected = [rows[2]["id"]]
    actual = run_node_program(cluster, SOURCE, *sys.argv[3:])
    assert actual, "the call has returned no row"
    report_result(expected, actual, actual != expected)
