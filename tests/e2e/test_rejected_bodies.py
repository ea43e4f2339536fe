"""Bodies of requests that a node rejects before it has reserved memory for them."""

import contextlib
import socket
import urllib.parse
from pathlib import Path

from gateway_client import MIB, BucketClient, get_error
from harness import wait_until

CONNECTION_COUNT = 200


def read_resident_bytes(node):
    status = Path(f"/proc/{node.description['pid']}/status").read_text()
    return int(status.split("VmRSS:")[1].split()[0]) * 1024


def count_queued_bytes(port):
    """Returns the bytes in the kernel's queues of the connections with `port`."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    rows = [row for row in rows if f":{port:04X}" in (row[1][-5:], row[2][-5:])]
    return sum(int(size, 16) for row in rows for size in row[4].split(":"))


def test_a_rejected_body_is_not_kept_in_memory(start_cluster):
    node = start_cluster(1).nodes[0]
    url = urllib.parse.urlsplit(node.description["s3_url"])
    request = b"PUT /bucket/key HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % MIB + bytes(MIB - 1)
    initial_bytes = read_resident_bytes(node)
    with contextlib.ExitStack() as stack:
        for _ in range(CONNECTION_COUNT):
            connection = stack.enter_context(socket.create_connection((url.hostname, url.port)))
            connection.sendall(request)
            assert connection.recv(MIB).startswith(b"HTTP/1.1 403")
        wait_until(lambda: count_queued_bytes(url.port) == 0)
        assert read_resident_bytes(node) - initial_bytes < CONNECTION_COUNT * MIB / 4


def test_a_body_is_rejected_once_it_exceeds_its_declared_size(cluster, namespace):
    client = BucketClient(cluster, cluster.nodes[0], namespace)
    response = client.request("PUT", "key", bytes(MIB), {"x-amz-decoded-content-length": "0"})
    assert get_error(response) == "400 IncompleteBody" and b"exceeds" in response.body
