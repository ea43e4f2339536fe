#!/usr/bin/env python3
"""WIDE5 and WIDE6: after an error of `write_file`, `finish` fails until the file is written again.

Two threads write one file each through a proxy that answers 413 to a body above 1 MiB, as nginx
does by default. The caller relies on `finish`. With --control, the proxy answers 502 instead.
"""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from _deployment import Deployment, report_findings, send_request, start_server_thread
from _gateway import IS_CONTROL

sys.path.insert(0, "clients/python")
from deedstore import Client, DeedError, Put

MAX_BODY_BYTES = 1 << 20
FILES = {"id.bin": bytes(1000), "value.bin": bytes(2 << 20)}


class ProxyHandler(BaseHTTPRequestHandler):
    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, content = 502 if IS_CONTROL else 413, b"<html>rejected</html>"
        if len(body) <= MAX_BODY_BYTES:
            headers = {name: value for name, value in self.headers.items() if name != "Host"}
            status, content = send_request(node["url"], self.command, self.path, body, headers)
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815

    def log_message(self, *arguments):
        pass


findings = []
with Deployment() as deployment:
    node = deployment.start_node("server")
    proxy = ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
    start_server_thread(proxy)
    client = Client(f"http://127.0.0.1:{proxy.server_port}", timeout_s=3)
    with client.open_upload() as upload, contextlib.suppress(DeedError):
        with ThreadPoolExecutor(len(FILES)) as executor:
            for path, content in FILES.items():
                executor.submit(upload.write_file, path, content)
        client.commit([Put("events", "part", upload.finish())])
        if (paths := list(client.resolve("events", "part").files)) != list(FILES):
            findings.append(f"finish succeeded, and the committed part has only {paths}")
report_findings(findings, "finish failed, or the part has every file")
