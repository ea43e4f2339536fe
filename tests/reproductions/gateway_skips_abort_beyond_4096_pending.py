#!/usr/bin/env python3
"""An acknowledged object survives a delayed write that is abandoned beside many others (K4).

A gateway and the leader of ten other buckets cannot write to the store. Clients abandon 4,300 PUTs
to those buckets, whose aborts stay pending. The gateway then forwards a PUT to a healthy leader on
a connection that stalls and is reset; new connections work. That client leaves too, and writes
newer content on the leader. The delayed bytes then arrive. With --control, only 100 other PUTs are
abandoned.
"""

import contextlib
import socket
import time
from urllib.parse import urlsplit

from _deployment import GATEWAY_CREDENTIALS, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup, sign_request
from _gateway_helpers import ApiClient, DelayProxy, find_free_port, start_node_behind_proxy
from _log import LogDeployment

PATH = "/bucket/object"
ABANDONED_PUT_COUNT = 100 if IS_CONTROL else 4300
OTHER_BUCKET_COUNT = 10


class ConnectionDelayProxy(DelayProxy):
    """Delays the bytes of only those connections that exist when `is_forwarding` is cleared, and
    closes their client's side 0.15 s later.
    """

    def forward_requests(self, client, server):
        is_affected = self.is_forwarding.is_set()
        with contextlib.suppress(OSError):
            while data := client.recv(1 << 20):
                if is_affected and not self.is_forwarding.is_set():
                    time.sleep(0.15)
                    with contextlib.suppress(BlockingIOError):
                        data += client.recv(1 << 20, socket.MSG_DONTWAIT)
                    client.shutdown(socket.SHUT_RDWR)
                    self.is_forwarding.wait()
                server.sendall(data)
        time.sleep(1)
        with contextlib.suppress(OSError):
            server.shutdown(socket.SHUT_RDWR)


def abandon_puts(url, paths, content):
    address, connections = urlsplit(url), []
    for path in paths:
        target, headers = sign_request(address.netloc, GATEWAY_CREDENTIALS, "PUT", path, content)
        lines = [f"PUT {target} HTTP/1.1", f"content-length: {len(content)}"]
        lines += [f"{name}: {value}" for name, value in headers.items()]
        connections.append(socket.create_connection((address.hostname, address.port)))
        connections[-1].sendall("\r\n".join([*lines, "", ""]).encode() + content)
    time.sleep(0.08)
    for connection in connections:
        connection.close()


with LogDeployment() as deployment:
    peer_port = find_free_port()
    proxy = ConnectionDelayProxy(peer_port)
    leader = start_node_behind_proxy(deployment, "leader", peer_port, proxy.address)
    other_leader = deployment.start_client_node("other", "--no-gc")
    gateway = deployment.start_client_node("gateway", "--no-gc")
    client, gateway_client = S3Client(leader["s3_url"]), S3Client(gateway["s3_url"])
    other_paths = [f"/other-{index}/object" for index in range(OTHER_BUCKET_COUNT)]
    for node, path in ((leader, PATH), *((other_leader, path) for path in other_paths)):
        for sender in (S3Client(node["s3_url"]), *[gateway_client] * 3):
            require_setup(
                sender.send_request("PUT", path, b"initial").status == 200, "a PUT failed"
            )
    api = ApiClient(gateway)

    deployment.set_faults(
        *({"client": server_id, "error_before_apply": 1} for server_id in ("gateway", "other"))
    )
    for start_index in range(0, ABANDONED_PUT_COUNT, 100):
        indexes = range(start_index, start_index + 100)
        paths = [f"/other-{index % OTHER_BUCKET_COUNT}/{index}" for index in indexes]
        abandon_puts(gateway["s3_url"], paths, b"data")
    time.sleep(0.5)
    print(f"{api.get_counter('node.operations_abandoned')} aborts were started")
    require_setup(
        gateway_client.send_request("PUT", PATH, b"initial").status == 200, "a PUT failed"
    )

    proxy.is_forwarding.clear()
    abandon_puts(gateway["s3_url"], [PATH], b"older")
    time.sleep(5)
    require_setup(client.send_request("PUT", PATH, b"newer").status == 200, "a PUT failed")
    print(f"{api.get_counter('node.operations_abandoned')} aborts were started")
    proxy.is_forwarding.set()
    time.sleep(2)
    response = client.send_request("GET", PATH)
summary = f"after the acknowledged PUT of b'newer', a GET got {response.status} {response.body[:7]}"
report_findings([summary] * (response.body != b"newer"), summary)
