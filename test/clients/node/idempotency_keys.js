import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { InterceptingCall } from "@grpc/grpc-js"; // The copy that the SDK installs.

export const idempotencyKey = new AsyncLocalStorage();

// Sends an idempotency key with each call of client.
export function addIdempotencyKeys(client) {
  const start = (metadata, listener, next) => {
    metadata.set("idempotency-key", idempotencyKey.getStore() ?? randomUUID());
    next(metadata, listener);
  };
  // This interceptor must precede the SDK's own, which sends the call again.
  client.channelOptions.interceptors.unshift((options, nextCall) => new InterceptingCall(nextCall(options), { start }));
  return client;
}
