#!/usr/bin/env python3
"""B1, ZON1: a sealer never counts a zonal bucket that has returned empty (S51).

A successor takes over from a leader that is cut off from its peers and from the standard bucket.
Just before the fences of the mirrors arrive, the leader's delayed writes commit a part in two
buckets, and its write to the third one fails. The successor is then paused like a virtual machine,
whose clocks do not advance, and the first bucket loses its objects. With --control, the successor's
clocks advance during the pause. Needs cc.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _assumptions import StoreProxy
from _deployment import publish_part, read_part, report_findings
from _log import ZONAL_BUCKETS, LogDeployment, kill_node, require_setup
from _losses_helpers import empty_bucket_during_pause, get_bucket, start_isolated_node
from _stores_helpers import FakeClock

EMPTIED_BUCKET, INTACT_BUCKET, SKIPPED_BUCKET = ZONAL_BUCKETS
CONTENT = b"of the leader"
has_segment, is_taking_over, has_fence, has_commit, has_seal_failed, is_resumed = (
    threading.Event() for _ in range(6)
)


class LeaderProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        if CONTENT in body and get_bucket(target) == SKIPPED_BUCKET:
            return None
        if CONTENT in body:
            has_segment.set()
            has_fence.wait(20)
        if is_taking_over.is_set() and get_bucket(target) == "deed":
            is_resumed.wait(60)
        return self.forward_request(method, target, headers, body)


class SuccessorProxy(StoreProxy):
    log_id = None

    def handle_exchange(self, method, target, headers, body):
        bucket = get_bucket(target)
        if bucket in ZONAL_BUCKETS and self.log_id and self.log_id in target:
            if "/head" in target:
                if method == "PUT":
                    has_fence.set()
                    has_commit.wait(10)
            elif has_fence.is_set() and not is_resumed.is_set():
                if method == "PUT" and bucket == EMPTIED_BUCKET:
                    has_seal_failed.set()
                is_resumed.wait(60)
                return None
        if is_resumed.is_set() and bucket == INTACT_BUCKET:
            time.sleep(0.5)
        return self.forward_request(method, target, headers, body)


with LogDeployment() as deployment, ThreadPoolExecutor() as executor:
    kill_node(deployment.start_node("creator"))
    deployment.run_checked_command("zonal", "enable", *ZONAL_BUCKETS)
    leader = start_isolated_node(deployment, "leader", LeaderProxy(deployment.endpoint).url)
    clock, proxy = FakeClock(deployment, "successor"), SuccessorProxy(deployment.endpoint)
    deployment.endpoint = proxy.url
    successor = deployment.start_node("successor", "--no-gc", environment=clock.environment)
    deployment.endpoint = proxy.endpoint
    status, outcome = publish_part(leader, "table", "first", b"data")
    require_setup(status == 200, f"the first publish got {status}: {outcome}")
    proxy.log_id = outcome["evidence"]["segment_key"].split("/")[1]
    time.sleep(0.3)

    publish = executor.submit(publish_part, leader, "table", "name", CONTENT)
    require_setup(has_segment.wait(5), "the leader has sent no segment")
    time.sleep(0.3)  # The read of the head beside that segment is answered.
    is_taking_over.set()
    takeover = executor.submit(publish_part, successor, "table", "other", b"data")
    require_setup(has_fence.wait(8), "the successor has fenced no mirror")
    status, outcome = publish.result()
    has_commit.set()
    if status == 504:  # The leader needs a read of its head after the write, and that is fenced.
        is_resumed.set()
        report_findings([], "the leader has acknowledged no segment after the fence of its head")
    require_setup(status == 200, f"the publish on the leader got {status}: {outcome}")
    require_setup(has_seal_failed.wait(5), "the successor has sent no seal")
    time.sleep(0.03)
    kill_node(leader)
    empty_bucket_during_pause(deployment, EMPTIED_BUCKET, successor["process"], clock, is_resumed)

    print(f"the publish on the successor got {takeover.result()[0]}")
    status, content = read_part(deployment.start_node("reader", "--no-gc"), "table", "name")
    print(f"fsck: {deployment.run_bounded_command('fsck')}")
    require_setup(status in (200, 404), f"the read got {status}: {content}")
report_findings(
    [] if content == CONTENT else [f"a new node's read of an acknowledged part got {status}"],
    "the acknowledged part has survived the takeover",
)
