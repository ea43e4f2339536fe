#!/usr/bin/env python3
"""A store that starts to ignore conditions during a takeover loses a commit of the old leader.

The leader is paused until its successor sends the fence of its log. The successor's proxy delays
that fence until the successor has checked the store (S99) and the leader has acknowledged a part.
From then on, the proxy drops the conditions of writes to that log, so the seal replaces a segment.
With --control, it keeps them.
"""

import hashlib
import signal
import threading
import time
from urllib.parse import unquote

from _assumptions import StoreProxy
from _deployment import STORE_CREDENTIALS, read_part, report_findings, send_s3_request
from _repair import IS_CONTROL, OperatorDeployment, get_log_prefix, kill_node, publish, require

is_fence_sent, is_fence_released = threading.Event(), threading.Event()
first_bodies = {}


class TurningProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        if method != "PUT" or log_prefix not in target:
            return self.forward_request(method, target, headers, body)
        # The first content of the head only asks the leader for a release.
        if target.endswith("/head") and body != first_bodies.setdefault(target, body):
            is_fence_sent.set()
            is_fence_released.wait()
        if IS_CONTROL or target.endswith("/head"):
            return self.forward_request(method, target, headers, body)
        # The conditions are signed, so the request gets a new signature, as in a signing proxy.
        status, _ = send_s3_request(self.endpoint, STORE_CREDENTIALS, method, unquote(target), body)
        return status, [("ETag", f'"{hashlib.md5(body).hexdigest()}"')], b""


with OperatorDeployment() as deployment:
    leader = deployment.start_node("leader", "--no-gc")
    require(publish(leader, "events", "first", b"1")[0] == 200, "a publish failed")
    log_prefix = get_log_prefix(publish(leader, "table", "first", b"1")[1])
    time.sleep(4)  # The leader writes its empty segment and its checkpoint.
    store_endpoint = deployment.endpoint
    deployment.endpoint = TurningProxy(store_endpoint).url
    successor = deployment.start_node("successor", "--no-gc")
    takeover = threading.Thread(
        target=publish, args=(successor, "table", "other", b"2"), kwargs={"timeout_ms": 30000}
    )
    leader["process"].send_signal(signal.SIGSTOP)
    takeover.start()
    require(is_fence_sent.wait(30), "the successor has sent no fence")
    time.sleep(1)  # It reads the log, and checks the store.
    leader["process"].send_signal(signal.SIGCONT)
    require(publish(leader, "events", "last", b"3")[0] == 200, "the leader has not committed")
    kill_node(leader)
    is_fence_released.set()
    takeover.join()
    status, _ = read_part(successor, "events", "last")
summary = f"the read of the acknowledged part got {status}"
report_findings([summary] * (status != 200), summary)
