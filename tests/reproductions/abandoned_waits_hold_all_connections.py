#!/usr/bin/env python3
"""A wait for an operation outlives its client, and keeps its connection for up to an hour (LIM8,
SEC6, HTTP7).

One client with a read-only token sends waits one after another, and closes each connection at once.
The node then accepts no connection, also after the token is revoked. With `--control`, the client
waits for changes instead.
"""

import contextlib
import http.client
import resource
import signal
import socket
import time
from pathlib import Path
from urllib.parse import urlsplit

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, generate_operation_id, report_findings

# The node accepts half as many connections. A higher limit only needs more requests, 16,384 at
# most.
DESCRIPTOR_LIMIT = 4096
RECOVERY_TIMEOUT_S = 130  # Above the idle timeout of a connection.
WRITER_ENTRY = '[tokens.writer]\nsecret = "writer-secret"\nwrite = [""]\n'


def is_node_ready(address):
    with (
        contextlib.suppress(OSError),
        contextlib.closing(http.client.HTTPConnection(*address, timeout=5)) as connection,
    ):
        connection.request("GET", "/healthz")
        return connection.getresponse().status == 200
    return False


resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
with Deployment() as deployment:
    access_path = Path(deployment.directory.name, "access.toml")
    access_path.write_text(
        WRITER_ENTRY + '[tokens.reader]\nsecret = "reader-secret"\nread = ["events"]\n'
    )
    node = deployment.start_node("server-0", "--access-file", access_path)
    with deedstore.Client(node["url"], token="writer-secret") as client:
        require_committed(client.publish("events", "all_1_1_0", {"data": b"1"}))
    address = ("127.0.0.1", urlsplit(node["url"]).port)
    request_count = DESCRIPTOR_LIMIT // 2 + 10
    for _ in range(request_count):
        path = "changes" if IS_CONTROL else f"operations/{generate_operation_id()}"
        with socket.create_connection(address, timeout=20) as connection:
            connection.sendall(
                f"GET /v1/namespaces/events/{path}?timeout_ms=3600000 HTTP/1.1\r\nHost: "
                "localhost\r\n"
                "Authorization: Bearer reader-secret\r\n\r\n".encode()
            )
            time.sleep(0.002)
    access_path.write_text(WRITER_ENTRY)
    node["process"].send_signal(signal.SIGHUP)

    start_time = time.monotonic()
    while (
        not (is_ready := is_node_ready(address))
        and time.monotonic() - start_time < RECOVERY_TIMEOUT_S
    ):
        time.sleep(1)
    report_findings(
        []
        if is_ready
        else [
            f"{RECOVERY_TIMEOUT_S} s after {request_count} abandoned waits, with no client "
            "connected and "
            "their token revoked, the node does not answer /healthz"
        ],
        f"the node answered /healthz {time.monotonic() - start_time:.1f} s after the last "
        "abandoned request",
    )
