"""After a store outage of 2 s, a node with a busy table commits nothing for over 2 s more.

A proxy loses the requests that arrive during the outage, and never answers them. After each outage,
a publish of 100 bytes to another table gets a timeout of 2 s. With --short, an outage lasts 1 s.
With --control, the busy table gets 2 publishes during an outage instead of 100.
"""

import collections
import json
import os
import sys
import threading
import time

from _deployment import build_tar, generate_operation_id, report_findings, send_request
from _stress_helpers import IS_CONTROL, LatencyDeployment, StoreProxy, fail_setup, run_threads

OUTAGE_COUNT = 5
OUTAGE_DURATION_S = 1 if "--short" in sys.argv else 2
TIMEOUT_MS = 2000
PUBLISH_COUNT = 2 if IS_CONTROL else 100
has_outage = False
lost_counts = collections.Counter()


def lose_request(request):
    if has_outage:
        lost_counts[request.partition(b" ")[0].decode()] += 1
        threading.Event().wait()


def publish(node, namespace, body, timeout_ms=30_000):
    target = f"/v1/namespaces/{namespace}/parts/{os.urandom(8).hex()}?timeout_ms={timeout_ms}"
    headers = {"Idempotency-Key": generate_operation_id()}
    return json.loads(send_request(node["url"], "PUT", target, body, headers)[1])["outcome"]


def publish_backlog(node, bodies):
    def publish_part(index):
        time.sleep(0.8 * OUTAGE_DURATION_S * index / len(bodies))
        publish(node, "busy", bodies[index])

    run_threads(len(bodies), publish_part)


with LatencyDeployment() as deployment:
    deployment.endpoint = StoreProxy(deployment.endpoint, lose_request).url
    node = deployment.start_node("server-0")
    small_body = build_tar({"data": os.urandom(100)})
    delays_s = []
    for _ in range(OUTAGE_COUNT):
        for namespace in ["busy", "other"] * 20:
            if publish(node, namespace, small_body) != "committed":
                fail_setup("a publish without a fault did not commit")
        bodies = [build_tar({"data": os.urandom(600_000)}) for _ in range(PUBLISH_COUNT)]
        backlog = threading.Thread(target=publish_backlog, args=(node, bodies))
        lost_counts.clear()
        has_outage = True
        backlog.start()
        time.sleep(OUTAGE_DURATION_S)
        has_outage = False
        end_time = time.monotonic()
        outcome = publish(node, "other", small_body, TIMEOUT_MS)
        publish(node, "other", small_body)
        delay_s = time.monotonic() - end_time
        print(f"{outcome}; the next one committed after {delay_s:.1f} s; lost: {dict(lost_counts)}")
        if outcome != "committed":
            delays_s.append(round(delay_s, 1))
        backlog.join()
        time.sleep(10)  # The node closes the connections of the lost requests.
    message = (
        f"{len(delays_s)} of {OUTAGE_COUNT} publishes that began after an outage of "
        f"{OUTAGE_DURATION_S} s timed out after {TIMEOUT_MS} ms; seconds until a commit: {delays_s}"
    )
    report_findings([message] if 2 * len(delays_s) > OUTAGE_COUNT else [], message)
