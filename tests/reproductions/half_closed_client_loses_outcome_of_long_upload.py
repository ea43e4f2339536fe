#!/usr/bin/env python3
"""OUT9: a client that shuts down only its output still gets its outcome.

The body of a publish takes 37 s. The client then shuts down its output, and the store is paused for
2.5 s. With --control, the body takes 2 s.
"""

import contextlib
import signal
import socket
import time
from urllib.parse import urlsplit

from _clients import IS_CONTROL
from _deployment import Deployment, build_tar, publish_part, read_part, report_findings

TRANSFER_DURATION_S = 2 if IS_CONTROL else 37
PIECE_BYTES = 1 << 18

with Deployment() as deployment:
    node, emulator = deployment.start_node("server"), deployment.processes[0]
    publish_part(node, "events", "first", b"1")
    body, address = build_tar({"data": bytes(20 << 20)}), urlsplit(node["url"])
    with socket.create_connection((address.hostname, address.port), timeout=60) as connection:
        connection.sendall(
            b"PUT /v1/namespaces/events/parts/large HTTP/1.1\r\nHost: localhost\r\n"
            b"Content-Length: %d\r\n\r\n" % len(body)
        )
        offsets = range(0, len(body), PIECE_BYTES)
        for offset in offsets:
            time.sleep(TRANSFER_DURATION_S / len(offsets))
            if offset == offsets[-1]:
                emulator.send_signal(signal.SIGSTOP)
            connection.sendall(body[offset : offset + PIECE_BYTES])
        connection.shutdown(socket.SHUT_WR)
        time.sleep(2.5)
        emulator.send_signal(signal.SIGCONT)
        response = b""
        with contextlib.suppress(ConnectionError):
            while piece := connection.recv(1 << 16):
                response += piece
    time.sleep(2)
    read_status = read_part(node, "events", "large")[0]
summary = f"the response is {response[:60]!r}, and a read of the part gets {read_status}"
report_findings([summary] * (b'"outcome"' not in response), summary)
