// Repeats one insert past the renewal of its connection, and prints the row count: node equal_inserts.js ADDRESS COLLECTION.
import assert from "node:assert/strict";
import sdk from "@zilliz/milvus2-sdk-node";

const [address, collection_name] = process.argv.slice(2);
const client = new sdk.MilvusClient({ address, maxRetries: 0, timeout: 60_000 });
await client.connectPromise;
// fe14de3 issued small identifiers, with which a call has no call key.
client.metadata.set(sdk.METADATA.CLIENT_ID, "7");
const endTime = Date.now() + 11_500;
let rowCount = 0;
for (; Date.now() < endTime || rowCount <= 100; rowCount++) {
  const { status } = await client.insert({ collection_name, data: [{ vector: [1, 0] }] });
  assert.equal(status.error_code, "Success", status.reason);
}
console.log(rowCount);
await client.closeConnection();
