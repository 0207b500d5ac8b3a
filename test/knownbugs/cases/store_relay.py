"""An HTTP relay in front of the object-store emulator, for cases that change requests or responses."""

import contextlib
import dataclasses
import hashlib
import hmac
import http.client
import http.server
import threading
import time
import urllib.parse


@dataclasses.dataclass
class Response:
    status: int
    headers: dict
    body: bytes = b""
    # If sent_byte_count is set, the relay sends only that much of body, waits stall_seconds and closes the connection.
    sent_byte_count: int = None
    stall_seconds: float = 0


def create_error_response(status, code):
    return Response(
        status,
        {"Content-Type": "application/xml"},
        f'<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>{code}</Code><Message>{code}</Message></Error>'.encode(),
    )


def sign_request(request, object_store):
    """Replaces the SigV4 signature of a request whose headers were changed. object_store is that field of cluster.json."""
    url, timestamp = urllib.parse.urlsplit(request.path), request.headers["X-Amz-Date"]
    names = sorted(
        name.lower()
        for name in request.headers
        if name.lower() == "host" or name.lower().startswith("x-amz-")
    )
    query = "&".join(
        f"{name}={urllib.parse.quote(value, safe='')}"
        for name, value in sorted(request.query.items())
    )
    canonical_request = "\n".join(
        [
            request.command,
            url.path,
            query,
            *(f"{name}:{request.headers[name]}" for name in names),
            "",
            ";".join(names),
            request.headers["X-Amz-Content-Sha256"],
        ]
    )
    scope, digest = (
        f"{timestamp[:8]}/us-east-1/s3/aws4_request",
        ("AWS4" + object_store["secret_key"]).encode(),
    )
    for message in (
        *scope.split("/"),
        f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical_request.encode()).hexdigest()}",
    ):
        digest = hmac.digest(digest, message.encode(), "sha256")
    request.headers.replace_header(
        "Authorization",
        f"AWS4-HMAC-SHA256 Credential={object_store['access_key']}/{scope}, SignedHeaders={';'.join(names)}, Signature={digest.hex()}",
    )


class RequestHandler(http.server.BaseHTTPRequestHandler):
    """One request. key is the object key, or "" for a listing; query has the URL's parameters."""

    protocol_version, disable_nagle_algorithm, connection_to_store = (
        "HTTP/1.1",
        True,
        None,
    )

    def forward_request(self):
        self.connection_to_store = (
            self.connection_to_store
            or http.client.HTTPConnection(
                "127.0.0.1", self.server.store_port, timeout=60
            )
        )
        self.connection_to_store.request(
            self.command, self.path, self.body, dict(self.headers)
        )
        response = self.connection_to_store.getresponse()
        return Response(
            response.status,
            {name.title(): value for name, value in response.getheaders()},
            response.read(),
        )

    def handle_request(self):
        url = urllib.parse.urlsplit(self.path)
        self.key, self.query = (
            urllib.parse.unquote(url.path).lstrip("/").partition("/")[2],
            dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True)),
        )
        body_size = int(self.headers.get("Content-Length", 0))
        self.body = self.rfile.read(body_size)
        if len(self.body) < body_size:
            raise ConnectionError(
                f"the request body has {len(self.body)} of {body_size} bytes"
            )
        response = self.server.intercept_request(self) or self.forward_request()
        headers = {**response.headers, "Content-Length": len(response.body)}
        headers.pop("Transfer-Encoding", None)
        head = (
            f"HTTP/1.1 {response.status} Status\r\n"
            + "".join(f"{name}: {value}\r\n" for name, value in headers.items())
            + "\r\n"
        )
        self.wfile.write(head.encode() + response.body[: response.sent_byte_count])
        if response.sent_byte_count is not None:
            time.sleep(response.stall_seconds)
            self.close_connection = True

    do_GET = do_PUT = do_POST = do_DELETE = handle_request

    def handle(self):
        with contextlib.suppress(OSError, http.client.HTTPException):
            super().handle()
        if self.connection_to_store:
            self.connection_to_store.close()


class StoreRelay(http.server.ThreadingHTTPServer):
    """Listens on base_port + 99. intercept_request(request) returns a Response, or None to forward the request."""

    request_queue_size = 512

    def __init__(self, base_port):
        super().__init__(("127.0.0.1", base_port + 99), RequestHandler)
        self.store_port, self.intercept_request = base_port + 1, lambda request: None
        self.up_flag = (
            f"--server-flag=all:--s3-endpoint=http://127.0.0.1:{base_port + 99}"
        )
        threading.Thread(target=self.serve_forever, daemon=True).start()
