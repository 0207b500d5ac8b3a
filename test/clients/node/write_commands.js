// Runs writes with the unmodified Milvus Node SDK: node write_commands.js ADDRESS COLLECTION.
// ../python/write_commands.py describes the input and the output. The calls of one command are concurrent.
import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import sdk from "@zilliz/milvus2-sdk-node";

const [address, collection_name] = process.argv.slice(2);
const client = new sdk.MilvusClient({ address });

function sendCall({ operation, id, label, call_id }) {
  // The SDK accepts the option client_request_id, but does not send it.
  client.metadata.set("client-request-id", call_id);
  const row = { vector: [1, 2], label };
  if (operation === "insert") return client.insert({ collection_name, data: [row, row, row] });
  if (operation === "upsert") return client.upsert({ collection_name, data: [{ ...row, id }] });
  return client.delete({ collection_name, ids: [id] });
}

async function runCall(command) {
  const { status, IDs } = await sendCall(command);
  assert.equal(status.error_code, "Success", status.reason);
  return command.operation === "insert" ? IDs.int_id.data : [command.id];
}

await client.connectPromise;
for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line);
  const calls = await Promise.all(Array.from({ length: command.call_count }, () => runCall(command)));
  console.log(JSON.stringify(calls.flat().map(String)));
}
await client.closeConnection();
