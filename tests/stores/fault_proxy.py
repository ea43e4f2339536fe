"""A loopback HTTP/1.1 proxy that loses the success replies of writes to an S3 server."""

import collections
import contextlib
import http.client
import http.server
import random
import threading
import urllib.parse

from harness import TIMEOUT_S

INTERNAL_ERROR_BODY = (
    b'<?xml version="1.0" encoding="UTF-8"?>'
    b"<Error><Code>InternalError</Code><Message>Injected fault</Message></Error>"
)
# What replaces the reply. `resend` forwards the request again, so that a create that won gets 412.
FAULTS = ("disconnect", "status_500", "resend")
HOP_BY_HOP_HEADERS = ("connection", "content-length", "transfer-encoding")


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    """Forwards the target and the headers unmodified, so that SigV4 signatures remain valid."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        self.upstream = http.client.HTTPConnection(self.server.upstream_address, timeout=TIMEOUT_S)
        # Clients are killed, and the server closes idle connections.
        with contextlib.closing(self.upstream), contextlib.suppress(OSError):
            super().handle()

    def forward_request(self, body):
        self.upstream.request(self.command, self.path, body, dict(self.headers))
        response = self.upstream.getresponse()
        response_body = response.read()
        # MinIO can close the connection after a rejected write without "Connection: close".
        if response.status >= 400 and body:
            self.upstream.close()
        return response.status, response.getheaders(), response_body

    def proxy_request(self):
        body_size = int(self.headers.get("Content-Length", "0"))
        body = self.rfile.read(body_size)
        if len(body) < body_size:
            raise ConnectionResetError(f"the client sent {len(body)} of {body_size} bytes")
        reply = self.forward_request(body)
        is_applied_write = self.command != "GET" and reply[0] < 300
        match self.server.draw_fault() if is_applied_write else None:
            case "disconnect":
                self.close_connection = True
            case "status_500":
                self.send_reply(500, [], INTERNAL_ERROR_BODY)
            case "resend":
                self.send_reply(*self.forward_request(body))
            case None:
                self.send_reply(*reply)

    def send_reply(self, status, headers, body):
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in HOP_BY_HOP_HEADERS:
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        self.proxy_request()

    do_PUT = do_POST = do_DELETE = do_GET  # noqa: N815


class FaultProxy(http.server.ThreadingHTTPServer):
    request_queue_size = 4096

    def __init__(self, upstream_endpoint, lost_reply_probability):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.upstream_address = urllib.parse.urlsplit(upstream_endpoint).netloc
        self.fault_counts = collections.Counter()
        self._lost_reply_probability = lost_reply_probability
        self._random = random.Random(1)
        self._lock = threading.Lock()

    def draw_fault(self):
        with self._lock:
            if self._random.random() >= self._lost_reply_probability:
                return None
            fault = self._random.choice(FAULTS)
            self.fault_counts[fault] += 1
            return fault


@contextlib.contextmanager
def start_fault_proxy(upstream_endpoint, lost_reply_probability):
    with FaultProxy(upstream_endpoint, lost_reply_probability) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
