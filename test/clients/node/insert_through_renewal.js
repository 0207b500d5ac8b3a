// Inserts past the renewal of a busy connection, and prints the row count: node insert_through_renewal.js ADDRESS COLLECTION.
import assert from "node:assert/strict";
import sdk from "@zilliz/milvus2-sdk-node";

const [address, collection_name] = process.argv.slice(2);
// With the short interval, a keepalive PING is due during every call.
const channelOptions = { "grpc.keepalive_time_ms": 1, "grpc.keepalive_timeout_ms": 60_000 };
const client = new sdk.MilvusClient({ address, channelOptions, maxRetries: 0, timeout: 60_000 });
await client.connectPromise;
const endTime = Date.now() + 11_500;
let rowCount = 0;
for (; Date.now() < endTime || rowCount <= 100; rowCount++) {
  const { status } = await client.insert({ collection_name, data: [{ vector: [1, rowCount] }] });
  assert.equal(status.error_code, "Success", status.reason);
}
console.log(rowCount);
await client.closeConnection();
