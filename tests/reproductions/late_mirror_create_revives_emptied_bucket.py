#!/usr/bin/env python3
"""B1, B2, ZON1: a zonal bucket that has returned empty never counts for a quorum (S51).

The network delays the first copy of the PUT that creates a log's mirror, and its retransmission
succeeds. The leader is stopped for about 2 s, with correct clocks. While the third bucket is
unreachable for it, a successor seals the log and commits a name. The first bucket then returns
empty, the delayed PUT arrives, and the leader resumes. With --control, the delayed PUT never
arrives.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _assumptions import StoreProxy
from _deployment import publish_part, read_part, report_findings
from _log import IS_CONTROL, ZONAL_BUCKETS, LogDeployment, kill_node, require_setup
from _losses_helpers import empty_bucket, get_bucket, start_isolated_node

EMPTIED_BUCKET, INTACT_BUCKET, UNREACHABLE_BUCKET = ZONAL_BUCKETS
has_head_read, is_resumed = threading.Event(), threading.Event()


class LeaderProxy(StoreProxy):
    delayed_request = None

    def handle_exchange(self, method, target, headers, body):
        bucket, is_head = get_bucket(target), "/head" in target
        if method == "PUT" and is_head and bucket == EMPTIED_BUCKET and not self.delayed_request:
            self.delayed_request = (method, target, headers, body)
            return None
        if is_resumed.is_set() and bucket in ("deed", INTACT_BUCKET):
            time.sleep(0.3)
        reply = self.forward_request(method, target, headers, body)
        if method == "GET" and is_head and bucket == "deed":
            has_head_read.set()
        return reply


with LogDeployment() as deployment, ThreadPoolExecutor() as executor:
    kill_node(deployment.start_node("creator"))
    deployment.run_checked_command("zonal", "enable", *ZONAL_BUCKETS)
    successor = deployment.start_client_node("successor", "--no-gc")
    require_setup(publish_part(successor, "other", "first", b"data")[0] == 200, "a publish failed")
    proxy = LeaderProxy(deployment.endpoint)
    leader = start_isolated_node(deployment, "leader", proxy.url)
    require_setup(publish_part(leader, "table", "first", b"data")[0] == 200, "a publish failed")
    require_setup(proxy.delayed_request, "the leader has created no mirror")
    time.sleep(0.5)
    has_head_read.clear()
    require_setup(has_head_read.wait(10), "the leader has not read its head")
    time.sleep(0.03)
    leader["process"].send_signal(signal.SIGSTOP)
    pause_time = time.monotonic()

    deployment.set_faults({"bucket": UNREACHABLE_BUCKET, "error_before_apply": 1, "read_error": 1})
    status, outcome = publish_part(successor, "table", "name", b"of the successor")
    require_setup(status == 200, f"the publish on the successor got {status}: {outcome}")
    kill_node(successor)  # It would still retransmit its fence and its seal for a second.
    deployment.set_faults()
    empty_bucket(deployment, EMPTIED_BUCKET)
    if not IS_CONTROL:
        print(f"the delayed PUT got {proxy.forward_request(*proxy.delayed_request)[0]}")

    publish = executor.submit(publish_part, leader, "table", "name", b"of the leader")
    is_resumed.set()
    leader["process"].send_signal(signal.SIGCONT)
    print(f"the leader was stopped for {time.monotonic() - pause_time:.1f} s")
    status = publish.result()[0]
    time.sleep(1)
    content = read_part(deployment.start_node("reader", "--no-gc"), "table", "name")
    print(f"the publish on the leader got {status}, and a later read got {content}")
report_findings(
    [f"two publishes of one name were both committed, and the name has {content[1]}"]
    if status == 200
    else [],
    "only the successor's publish of the name was committed",
)
