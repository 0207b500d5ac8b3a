// Runs the calls that ../python/keyed_catalog_calls.py describes: node keyed_catalog_calls.js ADDRESS COLLECTION.
import assert from "node:assert/strict";
import sdk from "@zilliz/milvus2-sdk-node";
import { addIdempotencyKeys } from "./idempotency_keys.js";

const [address, collection_name] = process.argv.slice(2);
const client = addIdempotencyKeys(new sdk.MilvusClient({ address }));
const requireSuccess = (status) => assert.equal(status.error_code, "Success", status.reason);
const alias = `${collection_name}_alias`;

requireSuccess(await client.createAlias({ collection_name, alias }));
requireSuccess(await client.dropAlias({ alias }));
requireSuccess(await client.createPartition({ collection_name, partition_name: "de" }));
requireSuccess(await client.dropPartition({ collection_name, partition_name: "de" }));
await client.closeConnection();
