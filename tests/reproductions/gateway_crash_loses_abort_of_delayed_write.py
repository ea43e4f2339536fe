#!/usr/bin/env python3
"""An acknowledged object survives the delayed write of a gateway that has crashed (K4).

A gateway forwards a PUT to the leader, the network delays those bytes, and the gateway is killed.
The client repeats the PUT on the leader, and later writes newer content. The delayed bytes then
arrive. With --control, both tries have one x-amz-meta-deed-call-id.
"""

import contextlib
import http.client
import threading
import time

from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, require_setup
from _gateway_helpers import DelayProxy, find_free_port, start_node_behind_proxy

PATH = "/bucket/object"
HEADERS = {"x-amz-meta-deed-call-id": "call-1"} if IS_CONTROL else {}
OLDER_CONTENT = b"older " + bytes(range(256)) * 8

with Deployment() as deployment:
    peer_port = find_free_port()
    proxy = DelayProxy(peer_port)
    leader = start_node_behind_proxy(deployment, "leader", peer_port, proxy.address)
    client = S3Client(leader["s3_url"])
    require_setup(client.send_request("PUT", PATH, b"initial").status == 200, "a PUT failed")
    gateway = deployment.start_node("gateway")
    first_client = S3Client(gateway["s3_url"])
    for _ in range(3):
        require_setup(first_client.send_request("PUT", PATH, b"initial").status == 200, "PUT")
    first_statuses = []

    def send_first_try():
        with contextlib.suppress(OSError, http.client.HTTPException):
            response = first_client.send_request("PUT", PATH, OLDER_CONTENT, headers=HEADERS)
            first_statuses.append(response.status)

    proxy.is_forwarding.clear()
    thread = threading.Thread(target=send_first_try)
    thread.start()
    time.sleep(0.08)  # Less than the 200 ms after which the gateway would take the table over.
    gateway["process"].kill()
    thread.join()
    require_setup(not first_statuses, f"the first try got {first_statuses}")
    retry = client.send_request("PUT", PATH, OLDER_CONTENT, headers=HEADERS)
    require_setup(retry.status == 200, f"the retry got {retry.status}")
    time.sleep(1)
    require_setup(client.send_request("PUT", PATH, b"newer").status == 200, "a PUT failed")
    time.sleep(1)
    print(f"the network has delayed {proxy.delayed_bytes} bytes")
    proxy.is_forwarding.set()
    time.sleep(3)
    response = client.send_request("GET", PATH)
summary = f"after the acknowledged PUT of b'newer', a GET got {response.status} {response.body[:5]}"
report_findings([summary] * (response.body != b"newer"), summary)
