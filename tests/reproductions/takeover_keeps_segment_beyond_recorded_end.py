#!/usr/bin/env python3
"""B4: a takeover keeps a segment beyond the recorded end, and the collector ignores it.

The leader of two tables is killed while its proxy delays the segment of a publish to "second". A
successor seals the log and takes over "first". The proxy then forwards the segment without its
condition, and another node takes over "second". With --control, the proxy keeps the condition.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote

from _assumptions import IS_CONTROL, StoreProxy, require_setup
from _deployment import (
    STORE_CREDENTIALS,
    generate_operation_id,
    publish_part,
    read_part,
    report_findings,
    send_s3_request,
)
from _log import LogDeployment, kill_node
from _losses_helpers import start_isolated_node

CONTENT = os.urandom(3 << 20)
is_armed, has_segment, has_takeover, is_forwarded = (threading.Event() for _ in range(4))


class LeaderProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        if has_segment.is_set():
            return None
        if not is_armed.is_set() or b"victim" not in body or "/checkpoints/" in target:
            return self.forward_request(method, target, headers, body)
        has_segment.set()
        has_takeover.wait(60)
        if IS_CONTROL:
            self.forward_request(method, target, headers, body)
        else:
            send_s3_request(self.endpoint, STORE_CREDENTIALS, method, unquote(target), body)
        is_forwarded.set()
        return None


with LogDeployment() as deployment, ThreadPoolExecutor() as executor:
    leader = start_isolated_node(deployment, "leader", LeaderProxy(deployment.endpoint).url)
    for namespace in ("first", "second"):
        require_setup(publish_part(leader, namespace, "old", b"data")[0] == 200, "a publish failed")
    is_armed.set()
    operation_id = generate_operation_id()
    executor.submit(publish_part, leader, "second", "victim", CONTENT, operation_id)
    require_setup(has_segment.wait(10), "the leader has sent no segment")
    kill_node(leader)
    successor = deployment.start_node("successor", "--no-gc", "--gc-retention", "0")
    require_setup(publish_part(successor, "first", "new", b"data")[0] == 200, "no takeover")
    time.sleep(1)
    successor["process"].terminate()
    successor["process"].wait()
    has_takeover.set()
    require_setup(is_forwarded.wait(10), "the segment was not forwarded")
    third = deployment.start_node("third", "--no-gc", "--gc-retention", "0")
    status, outcome = publish_part(third, "second", "victim", CONTENT, operation_id)
    require_setup(status == 200, f"the retry got {status}: {outcome}")
    third["process"].terminate()
    third["process"].wait()
    result = deployment.run_command("gc", "run", "--rounds", "6", "--retention", "0")
    require_setup(result.returncode == 0, f"the collector failed: {result.stderr}")
    blob_count = len(deployment.list_keys("pool/blobs/"))
    status, body = read_part(deployment.start_node("reader"), "second", "victim")
summary = f"the committed part got status {status}, and the pool has {blob_count} blobs"
report_findings([summary] * (body != CONTENT), summary)
