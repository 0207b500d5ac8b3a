"""The Node SDK silently discards one of two selections: ids beside filter in a delete, and the filter of a hybrid search beside a search's expr.
The control states both conditions in one expression."""

from clients_helpers import IS_CONTROL
from harness import Cluster, count_rows, report_result
from sdk_runner import run_node_program

SOURCE = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
(async () => {
  const client = new MilvusClient({address: process.argv[2]}), collection_name = 'products', isControl = process.argv[3] === 'True';
  const search = {anns_field: 'vector', data: [1, 1], expr: isControl ? 'id < 4 and tenant == 1' : 'id < 4'};
  const hits = await client.search({collection_name, data: [search], limit: 10, output_fields: ['id'], ...(isControl ? {} : {filter: 'tenant == 1'})});
  await client.delete(isControl ? {collection_name, filter: 'id in [1] and tenant == 1'} : {collection_name, ids: [1], filter: 'tenant == 1'});
  console.log(JSON.stringify(hits.results.map(hit => Number(hit.id)).sort()));
  process.exit(0);
})();
"""
with Cluster(generation=3) as cluster:
    client = cluster.create_client()
    client.create_collection("products", 2)
    client.insert(
        "products",
        [{"id": key, "vector": [key, 1], "tenant": key % 2} for key in range(10)],
    )
    hit_keys = run_node_program(cluster, SOURCE, IS_CONTROL)
    row_count = count_rows(client, "products")
report_result(
    "the hits [1, 3], and at least 9 remaining rows",
    f"the hits {hit_keys}, and {row_count} remaining rows",
    hit_keys != [1, 3] or row_count < 9,
)
