"""A load balancer that terminates HTTP/2, and can fail a call before or after it forwards it."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import grpc

# Takes a method's name and a function that forwards the call. Returns the response, or
# None to answer UNAVAILABLE.
CallHandler = Callable[[str, Callable[[], bytes]], bytes | None]
# The idempotency-key header of each attempt, by method name.
KeysByMethod = dict[str, list[str | None]]


class Balancer(grpc.GenericRpcHandler):
    def __init__(
        self, target: str, handle_call: CallHandler, keys: KeysByMethod
    ) -> None:
        self.target = target
        self.handle_call = handle_call
        self.keys = keys
        self.channels: dict[str, grpc.Channel] = {}

    def service(self, details: Any) -> Any:
        return grpc.unary_unary_rpc_method_handler(
            lambda request, context: self.forward_call(details, request, context)
        )

    def forward_call(self, details: Any, request: bytes, context: Any) -> bytes | None:
        headers = dict(details.invocation_metadata)
        # gRPC takes the user agent from the channel.
        agent = headers.pop("user-agent")
        if agent not in self.channels:
            options = [("grpc.primary_user_agent", agent)]
            self.channels[agent] = grpc.insecure_channel(self.target, options)
        method = self.channels[agent].unary_unary(details.method)
        method_name = details.method.rpartition("/")[2]
        self.keys.setdefault(method_name, []).append(headers.get("idempotency-key"))
        try:
            response = self.handle_call(
                method_name,
                lambda: method(request, metadata=list(headers.items())),
            )
        except grpc.RpcError as error:
            context.abort(error.code(), error.details())
        if response is None:
            context.abort(grpc.StatusCode.UNAVAILABLE, "the balancer has no response")
        return response


@contextmanager
def start_balancer(
    target: str, handle_call: CallHandler, keys: KeysByMethod | None = None
) -> Iterator[str]:
    """Yields the balancer's address. It records the calls in keys."""
    balancer = Balancer(target, handle_call, {} if keys is None else keys)
    server = grpc.server(ThreadPoolExecutor(4), [balancer])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        yield f"127.0.0.1:{port}"
    finally:
        server.stop(0).wait()
        for channel in balancer.channels.values():
            channel.close()
