// Prints the results that ../python/test_field_types.py describes: node field_types.js ADDRESS DATABASE.
import assert from "node:assert/strict";
import sdk from "@zilliz/milvus2-sdk-node";

const { DataType, FunctionType, MilvusClient } = sdk;
const [address, db_name] = process.argv.slice(2);
const collection_name = "items";
const client = new MilvusClient({ address, timeout: 60_000 });

async function requireSuccess(call) {
  const response = await call;
  const status = response.status ?? response;
  assert.equal(status.error_code, "Success", status.reason);
  return response;
}

await requireSuccess(client.createDatabase({ db_name }));
await requireSuccess(client.useDatabase({ db_name }));
const textOptions = { max_length: 99, enable_analyzer: true, enable_match: true, analyzer_params: { type: "english" } };
await requireSuccess(client.createCollection({
  collection_name,
  consistency_level: "Strong",
  fields: [
    { name: "id", data_type: DataType.Int64, is_primary_key: true },
    { name: "title", data_type: DataType.VarChar, ...textOptions },
    { name: "terms", data_type: DataType.SparseFloatVector },
    { name: "sparse", data_type: DataType.SparseFloatVector },
    { name: "float16", data_type: DataType.Float16Vector, dim: 2 },
    { name: "bfloat16", data_type: DataType.BFloat16Vector, dim: 2 },
  ],
  functions: [
    { name: "bm25", type: FunctionType.BM25, input_field_names: ["title"], output_field_names: ["terms"], params: {} },
  ],
  index_params: [
    { field_name: "terms", index_type: "SPARSE_INVERTED_INDEX", metric_type: "BM25" },
    { field_name: "sparse", index_type: "SPARSE_INVERTED_INDEX", metric_type: "IP" },
    { field_name: "float16", index_type: "AUTOINDEX", metric_type: "L2" },
    { field_name: "bfloat16", index_type: "AUTOINDEX", metric_type: "IP" },
  ],
}));
const data = [
  { id: 1, title: "Red boots", sparse: { 3: 2, 9: 0.5 }, float16: [1, 2], bfloat16: [1, 2] },
  { id: 2, title: "Boot", sparse: { 3: 1 }, float16: [3, 0.5], bfloat16: [3, 0.5] },
];
await requireSuccess(client.insert({ collection_name, data }));
const results = {};
const filter = "TEXT_MATCH(title, 'red')";
const output_fields = ["float16", "bfloat16"];
const matched = await requireSuccess(client.query({ collection_name, filter, output_fields }));
results.matched = output_fields.map((field) => matched.data[0][field]);
for (const [anns_field, query] of Object.entries({ terms: "boots", sparse: { 3: 1 }, float16: [3, 0], bfloat16: [3, 0] })) {
  const response = await requireSuccess(client.search({ collection_name, anns_field, data: [query], limit: 5 }));
  results[anns_field] = response.results.map((row) => Number(row.id));
}
results.collections = (await requireSuccess(client.showCollections())).data.map((collection) => collection.name);
console.log(JSON.stringify(results));
await client.closeConnection();
