#!/usr/bin/env python3
"""Subscribers of one table's feed must not fail the listings of another table while most of
`buffer-limit` is free.

10 subscribers read the feed after a snapshot of 100,000 parts, each at 2 MB/s. Another client lists
a table with one part. With --control, the subscribers read at full speed.
"""

import contextlib
import json
import socket
import threading
import time
from urllib.parse import urlsplit

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings, send_request

SUBSCRIBER_COUNT = 10
BYTES_PER_SECOND = 2e6

with Deployment() as deployment:
    node = deployment.start_node("server-0")
    client = deedstore.Client(node["url"], timeout_s=90, try_timeout_s=60)
    require_committed(client.publish("events", "all_0", {"data": b"1"}))
    require_committed(client.publish("other", "all_0", {"data": b"1"}))
    for batch_index in range(5):
        require_committed(
            client.commit(
                deedstore.Clone("events", "all_0", f"all_{batch_index}_{index}_0")
                for index in range(20_000)
            )
        )
    revision = client.get_revision("copy")
    require_committed(client.commit([deedstore.Snapshot("events", "copy")]))
    url = urlsplit(node["url"])
    has_response = threading.Event()

    def read_feed():
        with (
            contextlib.suppress(OSError),
            socket.create_connection((url.hostname, url.port)) as connection,
        ):
            connection.sendall(
                f"GET /v1/namespaces/copy/changes?after={revision} HTTP/1.1\r\nHost: "
                f"{url.netloc}\r\n"
                "Connection: close\r\n\r\n".encode()
            )
            while piece := connection.recv(65536):
                has_response.set()
                time.sleep(0 if IS_CONTROL else len(piece) / BYTES_PER_SECOND)

    for _ in range(SUBSCRIBER_COUNT):
        threading.Thread(target=read_feed, daemon=True).start()
    has_response.wait(30)
    start_time = time.monotonic()
    status, body = send_request(node["url"], "GET", "/v1/namespaces/other/parts")
    summary = f"the listing got {status} after {time.monotonic() - start_time:.1f} s"
report_findings([f"{summary}: {json.loads(body)['message']}"] if status != 200 else [], summary)
