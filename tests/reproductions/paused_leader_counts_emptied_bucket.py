#!/usr/bin/env python3
"""B1, B2, ZON1: a zonal bucket that has returned empty never counts for a quorum (S51).

The leader is paused like a virtual machine, whose clocks do not advance meanwhile, after the first
PUTs of a segment have failed. While the third bucket is unreachable, a successor seals the log and
commits the same name. That bucket returns, the first one then loses its objects, and the leader
resumes. With --control, the leader's clocks advance during the pause. Needs cc.
"""

import math
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _assumptions import StoreProxy
from _deployment import publish_part, read_part, report_findings
from _log import ZONAL_BUCKETS, LogDeployment, require_setup
from _stores_helpers import IS_CONTROL, FakeClock

EMPTIED_BUCKET, INTACT_BUCKET, UNREACHABLE_BUCKET = ZONAL_BUCKETS
CONTENT = b"of the leader"
has_segment_failed, is_resumed = threading.Event(), threading.Event()


class LeaderProxy(StoreProxy):
    def handle_exchange(self, method, target, headers, body):
        if CONTENT in body and not is_resumed.is_set():
            has_segment_failed.set()
            is_resumed.wait(60)
            return None
        if is_resumed.is_set() and target.split("/")[1] in ("deed", INTACT_BUCKET):
            time.sleep(0.3)
        return self.forward_request(method, target, headers, body)


with LogDeployment() as deployment, ThreadPoolExecutor() as executor:
    successor = deployment.start_node("successor")
    deployment.run_checked_command("zonal", "enable", *ZONAL_BUCKETS)
    clock, proxy = FakeClock(deployment, "leader"), LeaderProxy(deployment.endpoint)
    deployment.endpoint = proxy.url
    leader = deployment.start_node("leader", environment=clock.environment)
    deployment.endpoint = proxy.endpoint
    require_setup(publish_part(leader, "table", "first", b"data")[0] == 200, "the publish failed")
    time.sleep(0.3)
    first_publish = executor.submit(publish_part, leader, "table", "name", CONTENT)
    require_setup(has_segment_failed.wait(5), "the leader has sent no segment")
    time.sleep(0.05)  # The reads of the mirrors are answered.
    leader["process"].send_signal(signal.SIGSTOP)
    pause_time = time.monotonic()

    deployment.set_faults({"bucket": UNREACHABLE_BUCKET, "error_before_apply": 1, "read_error": 1})
    status, outcome = publish_part(successor, "table", "name", b"of the successor")
    require_setup(status == 200, f"the publish on the successor got {status}: {outcome}")
    time.sleep(3)
    deployment.set_faults()
    deployment.delete_zonal_bucket(EMPTIED_BUCKET)
    deployment.create_zonal_bucket(EMPTIED_BUCKET)

    pause_s = math.ceil(time.monotonic() - pause_time)
    time.sleep(pause_time + pause_s + 0.02 - time.monotonic())
    if not IS_CONTROL:
        clock.set_offset(-pause_s, -pause_s)
    is_resumed.set()
    leader["process"].send_signal(signal.SIGCONT)
    status = first_publish.result()[0]
    content = read_part(successor, "table", "name")
    print(f"the publish on the leader got {status}, and a later read got {content}")
report_findings(
    [f"two publishes of one name were both committed, and the name has {content[1]}"]
    if status == 200
    else [],
    "only the successor's publish of the name was committed",
)
