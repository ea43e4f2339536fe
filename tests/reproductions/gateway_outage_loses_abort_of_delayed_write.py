#!/usr/bin/env python3
"""An acknowledged object survives the delayed write of a gateway whose abort has timed out (K4).

A gateway forwards a PUT to the leader, and is then cut off from the leader and the store. Its
client leaves, repeats the PUT on the leader, and later writes newer content. The partition ends
after 40 s, and the delayed bytes arrive. With --control, both tries have one
x-amz-meta-deed-call-id.
"""

import contextlib
import time

from _deployment import report_findings
from _gateway import IS_CONTROL, S3Client, require_setup
from _gateway_helpers import DelayProxy, find_free_port, start_node_behind_proxy
from _log import LogDeployment

PATH = "/bucket/object"
HEADERS = {"x-amz-meta-deed-call-id": "call-1"} if IS_CONTROL else {}

with LogDeployment() as deployment:
    peer_port = find_free_port()
    proxy = DelayProxy(peer_port)
    leader = start_node_behind_proxy(deployment, "leader", peer_port, proxy.address)
    client = S3Client(leader["s3_url"])
    require_setup(client.send_request("PUT", PATH, b"initial").status == 200, "a PUT failed")
    gateway = deployment.start_client_node("gateway", "--no-gc")
    first_client = S3Client(gateway["s3_url"], timeout_s=2)
    for _ in range(3):
        require_setup(first_client.send_request("PUT", PATH, b"initial").status == 200, "PUT")
    proxy.is_forwarding.clear()
    deployment.set_faults({"client": "gateway", "error_before_apply": 1, "read_error": 1})
    with contextlib.suppress(OSError):
        first_client.send_request("PUT", PATH, b"older", headers=HEADERS)
    require_setup(
        client.send_request("PUT", PATH, b"older", headers=HEADERS).status == 200, "retry"
    )
    require_setup(client.send_request("PUT", PATH, b"newer").status == 200, "a PUT failed")
    time.sleep(40)
    proxy.is_forwarding.set()
    deployment.set_faults()
    time.sleep(3)
    response = S3Client(leader["s3_url"]).send_request("GET", PATH)
summary = f"after the acknowledged PUT of b'newer', a GET got {response.status} {response.body[:5]}"
report_findings([summary] * (response.body != b"newer"), summary)
