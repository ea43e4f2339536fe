#!/usr/bin/env python3
"""A busy log commits again within a second of the end of a store outage.

For 2 s, a proxy loses all requests, while a table gets 100 publishes of 600 KB. Two publishes of
100 bytes to another table follow. With --control, the busy table gets 2 publishes.
"""

import os
import threading
import time

from _deployment import report_findings
from _repair import publish, require
from _stress_helpers import IS_CONTROL, LatencyDeployment, StoreProxy, run_threads

OUTAGE_COUNT, OUTAGE_DURATION_S, MAX_DELAY_S = 2, 2, 1
PUBLISH_COUNT = 2 if IS_CONTROL else 100
has_outage = False


def lose_request(_request):
    if has_outage:
        threading.Event().wait()


def publish_bytes(namespace, size_bytes):
    name, content = os.urandom(8).hex(), os.urandom(size_bytes)
    status, outcome = publish(node, namespace, name, content, timeout_ms=30_000)
    require(status == 200, f"a publish to {namespace} got {status}: {outcome}")


def publish_large_part(index):
    time.sleep(0.8 * OUTAGE_DURATION_S * index / PUBLISH_COUNT)
    publish_bytes("busy", 600_000)


delays_s = []
for _ in range(OUTAGE_COUNT):
    with LatencyDeployment() as deployment:
        deployment.endpoint = StoreProxy(deployment.endpoint, lose_request).url
        node = deployment.start_node("server")
        for namespace in ["busy", "other"] * 20:
            publish_bytes(namespace, 100)
        backlog = threading.Thread(target=run_threads, args=(PUBLISH_COUNT, publish_large_part))
        has_outage = True
        backlog.start()
        time.sleep(OUTAGE_DURATION_S)
        has_outage = False
        end_time = time.monotonic()
        for _ in range(2):
            publish_bytes("other", 100)
        delays_s.append(round(time.monotonic() - end_time, 1))
        backlog.join()
summary = f"seconds from the end of each outage until two publishes had committed: {delays_s}"
report_findings([summary] * (min(delays_s) > MAX_DELAY_S), summary)
