#!/usr/bin/env python3
"""A mutation without Idempotency-Key has no effect after its client has closed the connection (K4).

A node is cut off from the leader and the store for 4 s. A client sends it a drop, shuts down its
output as `nc -N` does, and closes the connection at its timeout of 1 s. It repeats the drop on the
leader, and publishes a part. With --control, the client does not shut down its output first.
"""

import contextlib
import socket
import time
from urllib.parse import urlsplit

from _clients import TcpProxy
from _deployment import Deployment, read_part, report_findings
from _gateway import IS_CONTROL, require_setup
from _gateway_helpers import ApiClient, find_free_port, start_node_behind_proxy

DROP_PATH = "/v1/namespaces/events"

with Deployment() as deployment:
    peer_port = find_free_port()
    proxies = [TcpProxy(f"tcp://127.0.0.1:{peer_port}"), TcpProxy(deployment.endpoint)]
    leader = start_node_behind_proxy(
        deployment, "leader", peer_port, urlsplit(proxies[0].url).netloc
    )
    api = ApiClient(leader)
    api.publish_part("events", "old_1")
    deployment.endpoint = proxies[1].url
    isolated_node = deployment.start_node("isolated")
    ApiClient(isolated_node).publish_part("events", "old_2")
    for proxy in proxies:
        proxy.disconnect()
    address = urlsplit(isolated_node["url"])
    received = b""
    with socket.create_connection((address.hostname, address.port), timeout=1) as connection:
        connection.sendall(f"DELETE {DROP_PATH} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        if not IS_CONTROL:
            connection.shutdown(socket.SHUT_WR)
        with contextlib.suppress(TimeoutError):
            while data := connection.recv(4096):
                received += data
    print(f"before its timeout, the client has received {received[:200]}")
    require_setup(b"committed" not in received, "the isolated node has committed the drop")
    require_setup(api.send_request("DELETE", DROP_PATH)[0] == 200, "the repeated drop failed")
    api.publish_part("events", "new")
    time.sleep(3)
    for proxy in proxies:
        proxy.reconnect()
    time.sleep(10)
    status = read_part(leader, "events", "new")[0]
summary = f"a part that was published after the client had left gets {status}"
report_findings([summary] * (status == 404), summary)
