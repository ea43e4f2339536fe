#!/usr/bin/env python3
"""B4 (K1): a delayed segment replaces a seal on a store that drops conditions.

The leader's proxy delays a segment that removes a part, and the leader is killed. A successor seals
the log and keeps the part. The proxy then forwards the segment without its condition, and the
collector counts that removal. With --control, the proxy keeps the condition.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote

from _assumptions import IS_CONTROL, StoreProxy, require_setup
from _deployment import (
    STORE_CREDENTIALS,
    publish_part,
    report_findings,
    send_request,
    send_s3_request,
)
from _log import LogDeployment, kill_node
from _losses_helpers import start_isolated_node

CONTENT = os.urandom(3 << 20)
is_armed, has_segment, has_takeover, is_forwarded = (threading.Event() for _ in range(4))


class LeaderProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        is_removal = is_armed.is_set() and b"victim" in body and "/checkpoints/" not in target
        if has_segment.is_set():
            return None
        if not is_removal:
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
    require_setup(publish_part(leader, "table", "victim", CONTENT)[0] == 200, "a publish failed")
    is_armed.set()
    executor.submit(send_request, leader["url"], "DELETE", "/v1/namespaces/table/parts/victim")
    require_setup(has_segment.wait(10), "the leader has sent no segment")
    kill_node(leader)
    successor = deployment.start_node("successor", "--no-gc", "--gc-retention", "0")
    status, outcome = publish_part(successor, "table", "other", b"data")
    require_setup(status == 200, f"the publish on the successor got {status}: {outcome}")
    has_takeover.set()
    require_setup(is_forwarded.wait(10), "the segment was not forwarded")
    deployment.run_bounded_command("gc", "run", "--rounds", "6", "--retention", "0")
    status = send_request(successor["url"], "GET", "/v1/namespaces/table/parts/victim")[0]
    blob_keys = deployment.list_keys("pool/blobs/")
report_findings(
    ["the collector has deleted the blob of a live part"] * (status == 200 and not blob_keys),
    f"the part got status {status}, and the pool has {len(blob_keys)} blobs",
)
