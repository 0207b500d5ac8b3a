"""Sends an idempotency key with each call of pymilvus."""

import uuid
from typing import Any

from pymilvus import MilvusClient


class KeyedMilvusClient(MilvusClient):
    def _generate_call_context(self, **options: Any) -> Any:
        # pymilvus calls this private method once per call, before its retries.
        context = super()._generate_call_context(**options)
        header = ("idempotency-key", options.get("idempotency_key") or uuid.uuid4().hex)
        get_metadata = context.to_grpc_metadata
        context.to_grpc_metadata = lambda: [*get_metadata(), header]
        return context
