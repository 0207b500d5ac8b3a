// Prints the keys of a BM25 search, a sparse vector search and a text match: node text_search.js ADDRESS COLLECTION.
import assert from "node:assert/strict";
import sdk from "@zilliz/milvus2-sdk-node";

const { DataType, FunctionType, MilvusClient } = sdk;
const [address, collection_name] = process.argv.slice(2);
const client = new MilvusClient({ address, timeout: 60_000 });

async function requireSuccess(call) {
  const response = await call;
  const status = response.status ?? response;
  assert.equal(status.error_code, "Success", status.reason);
  return response;
}

const textOptions = { max_length: 99, enable_analyzer: true, enable_match: true, analyzer_params: { type: "english" } };
await requireSuccess(client.createCollection({
  collection_name,
  fields: [
    { name: "id", data_type: DataType.Int64, is_primary_key: true },
    { name: "title", data_type: DataType.VarChar, ...textOptions },
    { name: "terms", data_type: DataType.SparseFloatVector },
    { name: "sparse", data_type: DataType.SparseFloatVector },
  ],
  functions: [
    { name: "bm25", type: FunctionType.BM25, input_field_names: ["title"], output_field_names: ["terms"], params: {} },
  ],
  index_params: [
    { field_name: "terms", index_type: "SPARSE_INVERTED_INDEX", metric_type: "BM25" },
    { field_name: "sparse", index_type: "SPARSE_INVERTED_INDEX", metric_type: "IP" },
  ],
}));
const data = [{ id: 1, title: "Red boots", sparse: { 3: 2, 9: 0.5 } }, { id: 2, title: "Boot", sparse: { 3: 1 } }];
await requireSuccess(client.insert({ collection_name, data }));
const search = async (anns_field, query) =>
  (await requireSuccess(client.search({ collection_name, anns_field, data: [query], limit: 5 }))).results;
const filter = "TEXT_MATCH(title, 'red')";
const matched = await requireSuccess(client.query({ collection_name, filter, consistency_level: "Strong" }));
const lists = [await search("terms", "boots"), await search("sparse", { 3: 1 }), matched.data];
console.log(JSON.stringify(lists.map((rows) => rows.map((row) => Number(row.id)))));
await client.closeConnection();
