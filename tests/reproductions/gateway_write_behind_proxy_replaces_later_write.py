#!/usr/bin/env python3
"""A PUT that has timed out replaces a later write if a proxy hides the closed connection (S92).

The proxy delays the first try, and forwards it on an open connection after its client has written
newer content. With --control, that try has `If-Match`.
"""

import threading

from _assumptions import StoreProxy
from _deployment import Deployment, report_findings
from _gateway import IS_CONTROL, S3Client, fail_setup, require_setup

PATH = "/bucket/object"
is_released, is_answered = threading.Event(), threading.Event()


class DelayingProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        is_released.wait()
        self.forward_request(method, target, headers, body)
        is_answered.set()


with Deployment() as deployment:
    gateway_url = deployment.start_node("server")["s3_url"]
    client = S3Client(gateway_url)
    initial = client.send_request("PUT", PATH, b"initial")
    require_setup(initial.status == 200, "a PUT failed")
    conditions = {"if-match": initial.headers["etag"]} if IS_CONTROL else {}
    try:
        S3Client(DelayingProxy(gateway_url).url, timeout_s=1).send_request(
            "PUT", PATH, b"older", headers=conditions
        )
        fail_setup("the proxy has answered")
    except TimeoutError:
        pass  # send_request has closed the connection.
    require_setup(client.send_request("PUT", PATH, b"newer").status == 200, "a PUT failed")
    is_released.set()
    require_setup(is_answered.wait(30), "the gateway has not answered the delayed try")
    body = client.send_request("GET", PATH).body
summary = f"after the acknowledged PUT of b'newer', a GET got {body}"
report_findings([summary] * (body != b"newer"), summary)
