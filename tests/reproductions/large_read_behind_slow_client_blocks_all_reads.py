"""One read of 200 MB that waits behind a slow client makes all reads of 1 MB on that node fail.

The node has default settings. One client downloads the response of a batch read of 20 MB at 400
KB/s. Another sends a batch read of 200 MB, and a third then reads single files of 1 MB. With
--control, the first client downloads at full speed.
"""

import json
import os
import socket
import threading
import time
from urllib.parse import urlsplit

from _deployment import Deployment, publish_part, report_findings, send_request
from _stress_helpers import IS_CONTROL, fail_setup, get_node_status

PART_BYTES = 1_000_000
SLOW_BYTES_PER_SECOND = 400_000  # Above the rate at which a node may disconnect a client.
READS_PATH = "/v1/namespaces/table/reads"
SMALL_READ_COUNT = 4


def build_batch_read(part_count):
    parts = [{"name": f"part{index}"} for index in range(part_count)]
    return json.dumps({"ranges": [{"path": "data"}], "parts": parts}).encode()


def download_slowly(node):
    address = urlsplit(node["url"])
    body = build_batch_read(20)
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        connection.connect((address.hostname, address.port))
        head = (
            f"POST {READS_PATH} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        connection.sendall(head.encode() + body)
        while piece := connection.recv(1 << 16):
            time.sleep(0 if IS_CONTROL else len(piece) / SLOW_BYTES_PER_SECOND)


def read_all_parts(node):
    return send_request(node["url"], "POST", READS_PATH, build_batch_read(200))[0]


with Deployment() as deployment:
    node = deployment.start_node("server-0")
    for index in range(200):
        publish_part(node, "table", f"part{index}", os.urandom(PART_BYTES))
    if (status := read_all_parts(node)) != 200:
        fail_setup(f"the read of 200 MB got {status} on an idle node")
    threading.Thread(target=download_slowly, args=(node,), daemon=True).start()
    time.sleep(2)
    large_reader = threading.Thread(
        target=lambda: print(f"the read of 200 MB got {read_all_parts(node)}")
    )
    large_reader.start()
    time.sleep(1)
    node_status = get_node_status(node)
    statuses = []
    for index in range(SMALL_READ_COUNT):
        target = f"/v1/namespaces/table/parts/part{index}/files/data?timeout_ms=5000"
        statuses.append(send_request(node["url"], "GET", target)[0])
    large_reader.join()
    message = (
        f"reads of 1 MB with a timeout of 5 s got {statuses}, while "
        f"{node_status['buffered_bytes'] >> 20} of {node_status['buffer_limit_bytes'] >> 20} MiB "
        "of buffers were in use"
    )
    report_findings([] if set(statuses) == {200} else [message], message)
