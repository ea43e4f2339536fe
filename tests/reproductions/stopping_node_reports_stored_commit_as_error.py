#!/usr/bin/env python3
"""A node that stops after a failed check of the store answers stored commits with an error (PY1,
LIB2, B3).

A proxy between the node and the store starts to answer reads under `probe/` with a cached 404, so
the periodic check fails while all other keys stay consistent. With `--lifecycle`, the proxy instead
reports a lifecycle rule with an expiration, which takes about 10 minutes. With `--control`, the
node is killed instead.
"""

import contextlib
import http.client
import http.server
import itertools
import sys
import threading
import time
from urllib.parse import urlsplit

from _clients import IS_CONTROL, deedstore, fail_setup
from _deployment import Deployment, report_findings, start_server_thread

USES_LIFECYCLE_RULE = "--lifecycle" in sys.argv
WRITER_COUNT = 16
NOT_FOUND_BODY = b"<Error><Code>NoSuchKey</Code><Message>The key does not exist.</Message></Error>"
LIFECYCLE_BODY = (
    b"<LifecycleConfiguration><Rule><ID>expire</ID><Filter><Prefix></Prefix></Filter><Status>Enabled"
    b"</Status><Expiration><Days>365</Days></Expiration></Rule></LifecycleConfiguration>"
)


def start_store_proxy(store_url, is_triggered):
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            is_altered = is_triggered.is_set() and self.command == "GET"
            if is_altered and USES_LIFECYCLE_RULE and "lifecycle" in urlsplit(self.path).query:
                return self.send_reply(200, [], LIFECYCLE_BODY)
            if is_altered and not USES_LIFECYCLE_RULE and "/probe/" in self.path:
                return self.send_reply(404, [], NOT_FOUND_BODY)
            with contextlib.closing(
                http.client.HTTPConnection(urlsplit(store_url).netloc, timeout=30)
            ) as upstream:
                upstream.request(self.command, self.path, body, dict(self.headers))
                response = upstream.getresponse()
                return self.send_reply(response.status, response.getheaders(), response.read())

        def send_reply(self, status, headers, body):
            self.send_response_only(status)
            if not any(name.lower() == "content-length" for name, _ in headers):
                self.send_header("Content-Length", str(len(body)))
            for name, value in headers:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

        def handle_error(self, request, client_address):
            """The node abandons hedged requests."""

    server = Server(("127.0.0.1", 0), Handler)
    start_server_thread(server)
    return f"http://127.0.0.1:{server.server_port}"


with Deployment() as deployment:
    store_url = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "s3", "--threads", "1"]
    )["endpoint"]
    is_triggered = threading.Event()
    deployment.endpoint = start_store_proxy(store_url, is_triggered)
    node = deployment.start_node("server-0")
    deployment.endpoint = store_url
    client = deedstore.Client(node["url"], timeout_s=5)
    errors_by_name = {}
    is_finished = threading.Event()

    def publish_parts(writer_index):
        for index in itertools.count():
            name = f"part_{writer_index}_{index}"
            try:
                outcome = client.publish("events", name, {"data": name.encode()})
            except deedstore.DeedError as error:
                errors_by_name[name] = error
                return
            if not isinstance(outcome, deedstore.Committed) and is_finished.wait(1):
                return

    writers = [
        threading.Thread(target=publish_parts, args=(index,), daemon=True)
        for index in range(WRITER_COUNT)
    ]
    for writer in writers:
        writer.start()
    time.sleep(2)
    if IS_CONTROL:
        node["process"].kill()
    else:
        is_triggered.set()
        deadline = time.monotonic() + (900 if USES_LIFECYCLE_RULE else 130)
        while "has stopped" not in node["log_path"].read_text():
            if time.monotonic() > deadline:
                fail_setup("the node did not stop after the failed check of the store")
            time.sleep(0.2)
    is_finished.set()
    for writer in writers:
        writer.join(30)
    node["process"].kill()

    client = deedstore.Client(deployment.start_node("server-1")["url"])
    stored_names = sorted({part.name for part in client.list_parts("events")} & set(errors_by_name))
    print(
        f"{len(errors_by_name)} calls raised DeedError, and {len(stored_names)} of their parts "
        "exist"
    )
    report_findings(
        [
            f"{len(stored_names)} publishes raised DeedError, which means that nothing changed, "
            "but their parts exist; "
            f"{stored_names[0]} got: {errors_by_name[stored_names[0]]}"
        ]
        if stored_names
        else [],
        "no publish that raised DeedError has taken effect",
    )
