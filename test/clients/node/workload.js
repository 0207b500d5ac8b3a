// Checks a cluster with the unmodified Milvus Node SDK: node workload.js ADDRESS COLLECTION. It repeats a step of
// writes and checked reads until its standard input closes, and prints a line after each step.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import sdk from "@zilliz/milvus2-sdk-node";

const { DataType, MilvusClient } = sdk;
const ROWS_PER_STEP = 10;
const [address, collection_name] = process.argv.slice(2);
const client = new MilvusClient({ address, timeout: 60_000 });
// The model. Three consecutive keys share a vector, and key order is distance order.
const liveKeys = new Set();
let nextKey = 0;

// The SDK returns most errors in a status instead of throwing them.
async function requireSuccess(call) {
  const response = await call;
  const status = response.status ?? response;
  assert.equal(status.error_code, "Success", status.reason);
  return response;
}

const listKeys = (rows) => rows.map((row) => Number(row.id));

async function collectKeys(iterator) {
  const keys = [];
  for await (const page of await iterator) keys.push(...listKeys(page));
  return keys;
}

async function createCollection() {
  const fields = [
    { name: "id", data_type: DataType.Int64, is_primary_key: true },
    { name: "vector", data_type: DataType.FloatVector, dim: 2 },
    { name: "tenant", data_type: DataType.VarChar, max_length: 8, is_partition_key: true },
    { name: "stock", data_type: DataType.Int32, default_value: 7 },
    { name: "price", data_type: DataType.Double, nullable: true },
    { name: "sizes", data_type: DataType.Array, element_type: DataType.Int32, max_capacity: 2 },
    { name: "details", data_type: DataType.JSON },
  ];
  const index_params = [{ field_name: "vector", index_type: "AUTOINDEX", metric_type: "L2" }];
  const options = { enable_dynamic_field: true, shards_num: 2, consistency_level: "Strong" };
  await requireSuccess(client.createCollection({ collection_name, fields, index_params, ...options }));
  const collections = await requireSuccess(client.listCollections());
  assert.ok(collections.data.some((collection) => collection.name === collection_name));
}

async function runStep() {
  const key = nextKey;
  const data = Array.from({ length: ROWS_PER_STEP }, () => {
    const id = nextKey++;
    liveKeys.add(id);
    return { id, vector: [Math.floor(id / 3), 0], tenant: "a", sizes: [id, -1], details: { keys: [id] }, color: "red" };
  });
  await requireSuccess(client.insert({ collection_name, data }));
  await requireSuccess(client.delete({ collection_name, ids: [key + 5] }));
  liveKeys.delete(key + 5);
  const expected = [...liveKeys];

  const filter = 'details["keys"][0] == {key} and array_contains(sizes, -1) and tenant == "a"';
  const rows = await requireSuccess(client.query({ collection_name, filter, exprValues: { key }, output_fields: ["*"] }));
  const { $meta: dynamicFields, ...row } = rows.data[0];
  assert.deepEqual({ ...row, ...dynamicFields }, { ...data[0], id: String(key), stock: 7, price: null });
  const search = { collection_name, data: [0, 0], output_fields: ["id", "color"] };
  const hits = await requireSuccess(client.search({ ...search, limit: 10, params: { radius: 1.5 } }));
  assert.deepEqual(listKeys(hits.results), expected.slice(0, 5));
  assert.equal(hits.results[0].color, "red");
  const grouping = { group_by_field: "tenant", group_size: 2, strict_group_size: true };
  assert.deepEqual(listKeys((await requireSuccess(client.search({ ...search, ...grouping }))).results), [0, 1]);
  const searches = [0, 1].map((x) => ({ anns_field: "vector", data: [x, 0] }));
  const hybrid = { ...search, data: searches, limit: 2, rerank: sdk.WeightedRanker([0.5, 1]) };
  assert.deepEqual(listKeys((await requireSuccess(client.search(hybrid))).results), [3, 4]);

  const batchSize = Math.ceil(expected.length / 4);
  assert.deepEqual(await collectKeys(client.queryIterator({ collection_name, batchSize, output_fields: ["id"] })), expected);
  assert.deepEqual(await collectKeys(client.searchIterator({ ...search, batchSize })), expected);
  // These limits end within the first and the second group of equal scores.
  for (const limit of [2, 4]) {
    assert.deepEqual(await collectKeys(client.searchIterator({ ...search, batchSize: 2, limit })), expected.slice(0, limit));
  }
}

async function checkCatalogCalls() {
  const alias = `${collection_name}_alias`;
  await requireSuccess(client.createAlias({ collection_name, alias }));
  assert.ok((await requireSuccess(client.flushSync({ collection_names: [collection_name] }))).flushed);
  const { compactionID } = await requireSuccess(client.compact({ collection_name }));
  while ((await requireSuccess(client.getCompactionState({ compactionID }))).state !== "Completed") await setTimeout(50);
  assert.equal((await requireSuccess(client.count({ collection_name: alias }))).data, liveKeys.size);
  await assert.rejects(client.createResourceGroup({ resource_group: "other" }), /CreateResourceGroup/);
  await requireSuccess(client.dropAlias({ alias }));
  await requireSuccess(client.dropCollection({ collection_name }));
  assert.equal((await client.hasCollection({ collection_name })).value, false);
}

let isInputClosed = false;
process.stdin.on("end", () => (isInputClosed = true)).resume();
await createCollection();
do {
  await runStep();
  console.log("step finished");
} while (!isInputClosed);
await checkCatalogCalls();
await client.closeConnection();
