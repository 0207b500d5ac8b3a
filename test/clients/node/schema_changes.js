// Makes the changes that ../python/test_sdk_schema_changes.py describes: node schema_changes.js ADDRESS COLLECTION.
import assert from "node:assert/strict";
import sdk from "@zilliz/milvus2-sdk-node";

const [address, collection_name] = process.argv.slice(2);
const [client, earlier] = [0, 1].map(() => new sdk.MilvusClient({ address, timeout: 60_000 }));

async function sendCall(sender, method, members) {
  const response = await sender[method]({ collection_name, ...members });
  const status = response.status ?? response;
  assert.equal(status.error_code, "Success", `${method}: ${status.reason}`);
  return response;
}

const vector = [1, 2];
await sendCall(earlier, "insert", { data: [{ id: 1, vector }] });
await sendCall(client, "addCollectionField", {
  field: { name: "tier", data_type: sdk.DataType.VarChar, max_length: 16, nullable: true, default_value: "standard" },
});
await sendCall(earlier, "insert", { data: [{ id: 2, vector }] });
await sendCall(earlier, "insert", { data: [{ id: 3, vector, tier: "gold" }] });
for (const [index, partition_name] of ["kept", "dropped"].entries()) {
  await sendCall(client, "createPartition", { partition_name });
  await sendCall(client, "insert", { partition_name, data: [{ id: 4 + index, vector, tier: partition_name }] });
}
await sendCall(client, "dropPartition", { partition_name: "dropped" });
await sendCall(client, "alterCollectionProperties", { properties: { "collection.ttl.seconds": 3600 } });
const { results } = await sendCall(earlier, "search", { data: [vector], partition_names: ["kept"], output_fields: ["tier"] });
const { partition_names } = await sendCall(client, "listPartitions");
console.log(JSON.stringify({ partitions: partition_names, tiers: results.map((hit) => hit.tier) }));
await Promise.all([client.closeConnection(), earlier.closeConnection()]);
