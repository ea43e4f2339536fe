#!/usr/bin/env python3
"""Waits for the outcome of one large transaction reserve no memory (LIM5).

200 clients wait for an operation that bound 10,000 names of 1,000 bytes, and do not read the
response. With --control, they list these parts instead, which is a larger response.
"""

import socket
import time
from urllib.parse import urlsplit

from _clients import IS_CONTROL, deedstore, get_resident_mib, require_committed
from _deployment import Deployment, report_findings

REQUEST_COUNT = 200
# The default `buffer-limit` of 448 MiB, the documented bounds outside it, and a margin.
MAX_GROWTH_MIB = 1200

with Deployment() as deployment:
    node = deployment.start_node("server-0")
    client = deedstore.Client(node["url"], timeout_s=90, try_timeout_s=60)
    require_committed(client.publish("events", "source", {"data": b"1"}))
    operation_id = deedstore.create_operation_id()
    require_committed(
        client.commit(
            (deedstore.Clone("events", "source", f"{index:01000}") for index in range(10_000)),
            operation_id=operation_id,
        )
    )
    target = "parts?limit=10000" if IS_CONTROL else f"operations/{operation_id}"
    address = urlsplit(node["url"])
    base_mib = get_resident_mib(node["process"])
    connections = []
    for _ in range(REQUEST_COUNT):
        connections.append(socket.create_connection((address.hostname, address.port)))
        connections[-1].sendall(
            f"GET /v1/namespaces/events/{target} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()
        )
    growth_mib = 0
    deadline = time.monotonic() + 40
    while growth_mib < 1.5 * MAX_GROWTH_MIB and time.monotonic() < deadline:
        growth_mib = max(growth_mib, get_resident_mib(node["process"]) - base_mib)
        time.sleep(0.1)
    summary = f"{REQUEST_COUNT} requests raised the resident memory by {growth_mib} MiB"
    report_findings(
        [f"{summary}; buffer-limit is 448 MiB"] if growth_mib > MAX_GROWTH_MIB else [], summary
    )
