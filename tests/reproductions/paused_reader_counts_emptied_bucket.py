#!/usr/bin/env python3
"""B2, ZON1: a reader never counts a zonal bucket that has returned empty (S51).

The leader commits a part in two buckets, since its write to the third one fails, and is killed.
Another node, which reads the log from the store, is paused like a virtual machine, whose clocks do
not advance, after its first reads of that slot have failed. The first bucket then loses its
objects. With --control, the node's clocks advance during the pause. Needs cc.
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
has_read_failed, is_resumed = threading.Event(), threading.Event()


class LeaderProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        if CONTENT in body and get_bucket(target) == SKIPPED_BUCKET:
            return None
        return self.forward_request(method, target, headers, body)


class ReaderProxy(StoreProxy):
    segment_key = "none"

    def handle_exchange(self, method, target, headers, body):
        bucket = get_bucket(target)
        if bucket in ZONAL_BUCKETS and self.segment_key in target and not is_resumed.is_set():
            has_read_failed.set()
            is_resumed.wait(60)
            return None
        if is_resumed.is_set() and bucket == INTACT_BUCKET:
            time.sleep(0.3)
        return self.forward_request(method, target, headers, body)


with LogDeployment() as deployment, ThreadPoolExecutor() as executor:
    kill_node(deployment.start_node("creator"))
    deployment.run_checked_command("zonal", "enable", *ZONAL_BUCKETS)
    leader = start_isolated_node(deployment, "leader", LeaderProxy(deployment.endpoint).url)
    require_setup(publish_part(leader, "table", "first", b"data")[0] == 200, "a publish failed")
    clock, proxy = FakeClock(deployment, "reader"), ReaderProxy(deployment.endpoint)
    deployment.endpoint = proxy.url
    reader = deployment.start_node("reader", "--no-gc", environment=clock.environment)
    deployment.endpoint = proxy.endpoint
    require_setup(read_part(reader, "table", "first")[0] == 200, "the first read failed")
    status, outcome = publish_part(leader, "table", "second", CONTENT)
    require_setup(status == 200, f"the second publish got {status}: {outcome}")
    time.sleep(0.1)
    kill_node(leader)

    proxy.segment_key = outcome["evidence"]["segment_key"]
    read = executor.submit(read_part, reader, "table", "second")
    require_setup(has_read_failed.wait(5), "the reader has not read the slot")
    time.sleep(0.1)  # The identity checks are answered.
    empty_bucket_during_pause(deployment, EMPTIED_BUCKET, reader["process"], clock, is_resumed)
    status, content = read.result()
    print(f"the read got {status}, and the next read {read_part(reader, 'table', 'second')}")
report_findings(
    ["a read got 404 for a part that was acknowledged before its start"] if status == 404 else [],
    "the read has returned the acknowledged part, or has failed",
)
