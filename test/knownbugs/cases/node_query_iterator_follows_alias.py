"""The Node SDK's queryIterator continues in another collection after an alias change.
The control iterates by the collection's own name."""

import sys

from harness import Cluster, report_result
from sdk_runner import run_node_program

SOURCE = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({address: process.argv[2]});
(async () => {
  const options = {collection_name: process.argv[3], batchSize: 2, filter: 'id >= 0', output_fields: ['source']}, sources = [];
  for await (const page of await client.queryIterator(options)) {
    sources.push(...page.map(row => row.source ?? row.$meta.source));
    await client.alterAlias({alias: 'live', collection_name: 'second'});
  }
  return sources;
})().then(result => { console.log(JSON.stringify(result)); process.exit(0); });
"""

with Cluster() as cluster:
    client = cluster.create_client()
    for name in ("first", "second"):
        client.create_collection(name, dimension=2, consistency_level="Strong")
        client.insert(
            name, [{"id": key, "vector": [key, 1], "source": name} for key in range(4)]
        )
    client.create_alias("first", "live")
    actual = run_node_program(
        cluster, SOURCE, "first" if "control" in sys.argv[3:] else "live"
    )
    assert actual, "the call has returned no row"
    report_result("only rows of first", actual, "second" in actual)
