#!/usr/bin/env python3
"""A subscriber that disconnects during a wait counts as an unresolved operation, which feeds the
critical alert DeedOperationsUnresolved.

With --control, the subscribers stay until their waits end.
"""

import socket
import time
from urllib.parse import urlsplit

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings
from _user import scrape_node

SUBSCRIBER_COUNT = 10
UNRESOLVED_SERIES = 'deed_operations_total{outcome="unresolved"}'

with Deployment() as deployment:
    node = deployment.start_node("server-0")
    client = deedstore.Client(node["url"])
    require_committed(client.publish("events", "part", {"data": b"1"}))
    target = f"/v1/namespaces/events/changes?timeout_ms=3000&after={client.get_revision('events')}"
    address = urlsplit(node["url"])
    connections = [
        socket.create_connection((address.hostname, address.port)) for _ in range(SUBSCRIBER_COUNT)
    ]
    for connection in connections:
        connection.sendall(f"GET {target} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    time.sleep(0.5)
    for connection in connections:
        if IS_CONTROL:
            connection.recv(1 << 16)
        connection.close()
    time.sleep(2)
    unresolved_count = int(scrape_node(node).get(UNRESOLVED_SERIES, 0))
    report_findings(
        [f"the only mutation committed, but {UNRESOLVED_SERIES} is {unresolved_count}"]
        * (unresolved_count > 0),
        "no operation counts as unresolved",
    )
