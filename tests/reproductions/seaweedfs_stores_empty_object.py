#!/usr/bin/python3
"""A proxy closes one connection to SeaweedFS after the headers of a PUT, before any byte of its
body.

SeaweedFS stores an empty object. With --control, the proxy closes it one byte later. The PUT is an
overwrite of the namespace's binding in a takeover; --key=segment selects a log segment.
--store=minio passes.
"""

import re
import socket
import time
from urllib.parse import urlsplit

from _assumptions import IS_CONTROL, StoreDeployment, StoreProxy, get_option, require_setup
from _deployment import generate_operation_id, publish_part, read_part, report_findings

KEY_PATTERNS = {
    "binding": r"/pool/namespaces/\w+\.ns$",
    "segment": r"/pool/logs/[0-9a-f]+/[0-9a-f]+$",
}


class ClosingProxy(StoreProxy):
    key_pattern = interrupted_target = None

    def handle_exchange(self, method, target, headers, body):
        if (
            method != "PUT"
            or not self.key_pattern
            or not re.search(self.key_pattern, target)
            or len(body) < 50
        ):
            return self.forward_request(method, target, headers, body)
        self.key_pattern, self.interrupted_target = None, target
        head = (
            f"PUT {target} HTTP/1.1\r\n"
            + "".join(f"{name}: {value}\r\n" for name, value in headers.items())
            + "\r\n"
        )
        with socket.create_connection(("127.0.0.1", urlsplit(self.endpoint).port)) as connection:
            connection.sendall(head.encode() + body[: 1 if IS_CONTROL else 0])
        return None


with StoreDeployment(get_option("--store", "seaweedfs")) as deployment:
    proxy = ClosingProxy(deployment.endpoint)
    deployment.endpoint = proxy.url
    first_leader = deployment.start_node("server-a")
    require_setup(
        publish_part(first_leader, "events", "first", b"content")[0] == 200,
        "the first publish failed",
    )
    first_leader["process"].terminate()
    first_leader["process"].wait()
    second_leader = deployment.start_node("server-b")
    proxy.key_pattern = KEY_PATTERNS[get_option("--key", "binding")]
    operation_id = generate_operation_id()
    for _ in range(4):
        status, reply = publish_part(second_leader, "events", "second", b"content", operation_id)
        if status == 200:
            break
        time.sleep(2)
    require_setup(proxy.interrupted_target is not None, "no PUT matched")
    findings = (
        []
        if status == 200
        else [
            f"after one interrupted PUT of {proxy.interrupted_target}, four tries of a "
            f"publish gave {status} {reply.get('message', '')[:200]}"
        ]
    )
    status, body = read_part(deployment.start_node("server-c"), "events", "first")
    if (status, body) != (200, b"content"):
        findings.append(
            f"the read of an acknowledged part gives {status} {body[:200].decode().strip()}"
        )
    report_findings(findings, "the publish was committed, and the earlier part is readable")
