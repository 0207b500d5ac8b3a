// Runs the writes that ../python/keyed_writes.py describes: node keyed_writes.js ADDRESS COLLECTION.
import assert from "node:assert/strict";
import sdk from "@zilliz/milvus2-sdk-node";
import { addIdempotencyKeys, idempotencyKey } from "./idempotency_keys.js";

const [address, collection_name] = process.argv.slice(2);
const client = addIdempotencyKeys(new sdk.MilvusClient({ address }));
const requireSuccess = ({ status }) => assert.equal(status.error_code, "Success", status.reason);
const insertRow = (label) => client.insert({ collection_name, data: [{ vector: [1, 2], label }] });

for (let count = 0; count < 2; count++) {
  requireSuccess(await insertRow("separate"));
  requireSuccess(await idempotencyKey.run("order-1", () => insertRow("repeated")));
}
requireSuccess(await client.upsert({ collection_name, data: [{ id: 1, vector: [1, 2], label: "upserted" }] }));
requireSuccess(await client.delete({ collection_name, ids: [2] }));
await client.closeConnection();
