"""Node's HttpClient.search gives hits to the wrong query vector if the hit counts differ, as in a range search.
The control has equal counts."""

import json
import sys

from harness import Cluster, report_result
from sdk_runner import run_node_program

SOURCE = """
const {HttpClient} = require('@zilliz/milvus2-sdk-node');
new HttpClient({endpoint: 'http://' + process.argv[2]})
  .search({collectionName: 'products', data: JSON.parse(process.argv[3]), limit: 5, searchParams: {params: {radius: 1.5}}})
  .then(result => console.log(JSON.stringify(result.data.map(hits => hits.map(hit => Number(hit.id))))));
"""

with Cluster() as cluster:
    client = cluster.create_client()
    client.create_collection(
        "products", dimension=2, metric_type="L2", consistency_level="Strong"
    )
    client.insert(
        "products", [{"id": index, "vector": [index, 0]} for index in range(10)]
    )
    expected = [[7, 6, 8], [1, 0, 2] if "control" in sys.argv[3:] else [0, 1]]
    keys = run_node_program(
        cluster, SOURCE, json.dumps([[hits[0], 0] for hits in expected])
    )
    report_result(expected, keys, keys != expected)
