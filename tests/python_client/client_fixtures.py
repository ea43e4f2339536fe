"""Clients for the tests, and a proxy that damages the responses of a real node."""

import contextlib
import http.server
import socket
import threading

from deedstore import Client, Committed
from harness import TIMEOUT_S, send_request


def create_client(*urls, **options):
    """The timeouts are long enough for a loaded machine, and DEED_TOKEN is ignored."""
    return Client(urls, **{"token": "", "timeout_s": TIMEOUT_S, "try_timeout_s": 60} | options)


def expect_committed(outcome):
    assert isinstance(outcome, Committed), outcome
    return outcome


def list_names(client, namespace):
    return [part.name for part in client.list_parts(namespace)]


@contextlib.contextmanager
def reserve_refusing_url():
    """Yields the URL of a port that is bound, so that nothing else can listen on it."""
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{reserved.getsockname()[1]}"


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        proxy = self.server
        body = self.rfile.read(int(self.headers["Content-Length"]))
        proxy.requests.append((self.client_address, self.path, self.headers["Idempotency-Key"]))
        response = send_request(proxy.node_url, self.command, self.path, body, dict(self.headers))
        is_damaged = proxy.damaged_text is not None and proxy.damaged_text in self.path
        if is_damaged:
            proxy.on_damage()
        self.close_connection = is_damaged
        if is_damaged and proxy.sent_body_bytes is None:
            return
        self.send_response(response.status)
        self.send_header("Content-Length", str(len(response.body)))
        self.end_headers()
        self.wfile.write(response.body[: proxy.sent_body_bytes if is_damaged else None])

    do_GET = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815

    def log_message(self, *arguments):
        pass


class AlteringProxyHandler(ProxyHandler):
    def forward_request(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.alter_request(self)
        headers = dict(self.headers)
        response = send_request(self.server.node_url, self.command, self.path, body, headers)
        del response.headers["Content-Length"]
        self.server.alter_response(response)
        self.send_response(response.status)
        # A Content-Length that `alter_response` sets makes a shorter body a broken transfer.
        self.close_connection = "Content-Length" in response.headers
        for header in {"Content-Length": len(response.body), **response.headers}.items():
            self.send_header(*header)
        with contextlib.suppress(ConnectionError):  # A client may reject the head.
            self.end_headers()
            self.wfile.write(response.body)

    do_GET = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815


@contextlib.contextmanager
def serve_proxy(handler, node, **attributes):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as proxy:
        proxy.url, proxy.node_url = f"http://127.0.0.1:{proxy.server_port}", node.url
        vars(proxy).update(attributes)
        thread = threading.Thread(target=proxy.serve_forever, args=(0.02,))
        thread.start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
            thread.join()


def run_proxy(node, damaged_text=None, sent_body_bytes=None, on_damage=lambda: None):
    """Forwards every request. If its target has `damaged_text`, cuts or drops the response."""
    damage = {"damaged_text": damaged_text, "sent_body_bytes": sent_body_bytes}
    return serve_proxy(ProxyHandler, node, on_damage=on_damage, requests=[], **damage)


def run_altering_proxy(node, alter_request=lambda _: None, alter_response=lambda _: None):
    """The functions may modify the request's handler and the harness.Response."""
    return serve_proxy(
        AlteringProxyHandler, node, alter_request=alter_request, alter_response=alter_response
    )
