#!/usr/bin/env python3
"""A store that queues its requests instead of answering 503 recovers once its capacity returns.

A proxy serves the requests for logs in arrival order, also those whose sender has left. Its
capacity is 1.25 times the rate that the nodes need without a fault, and a fifth of that rate for
15 s. At their usual rate, the queue would then drain within 25 s. With --control, the capacity
stays the same. It takes 2 minutes.
"""

import itertools
import threading
import time

from _deployment import report_findings
from _repair import call_api, publish, require
from _stress_helpers import IS_CONTROL, LatencyDeployment, StoreProxy

NODE_COUNT, TABLE_COUNT, CALLS_PER_SECOND = 16, 16, 40
FAULT_DURATION_S, RECOVERY_DURATION_S, WINDOW_S = 15, 45, 10


class RequestQueue:
    def __init__(self):
        self.lock = threading.Lock()
        self.requests_per_second = 1e6
        self.request_count = self.served_count = 0
        self.is_served = threading.Condition(self.lock)
        threading.Thread(target=self.serve_requests, daemon=True).start()

    def serve_requests(self):
        credit, last_time = 0, time.monotonic()
        while True:
            time.sleep(0.02)
            with self.lock:
                now = time.monotonic()
                credit += (now - last_time) * self.requests_per_second
                self.served_count = min(self.request_count, self.served_count + int(credit))
                credit, last_time = credit % 1, now
                self.is_served.notify_all()

    def wait_for_turn(self, request):
        if b"/logs/" in request.partition(b"\r\n")[0]:
            with self.lock:
                self.request_count += 1
                index = self.request_count
                self.is_served.wait_for(lambda: self.served_count >= index)


def send_call(index):
    node, table = nodes[index % NODE_COUNT], f"table_{index // NODE_COUNT % TABLE_COUNT}"
    start_time = time.monotonic()
    if index % 3:
        status = publish(node, table, f"part_{index}", b"data", timeout_ms=5000)[0]
    else:
        status = call_api(node, "GET", f"/v1/namespaces/{table}/parts?limit=1&timeout_ms=5000")[0]
    calls.append((start_time, status == 200 and time.monotonic() - start_time < 2))


def run_load(duration_s):
    start_time = time.monotonic()
    for index in range(duration_s * CALLS_PER_SECOND):
        time.sleep(max(0, start_time + index / CALLS_PER_SECOND - time.monotonic()))
        threading.Thread(target=send_call, args=(next(call_indexes),), daemon=True).start()


def measure_timely_fraction():
    start_time = time.monotonic()
    run_load(WINDOW_S)
    end_time = time.monotonic()
    run_load(2)
    timely_count = sum(is_timely for start, is_timely in calls if start_time <= start < end_time)
    return timely_count / (WINDOW_S * CALLS_PER_SECOND)


calls, call_indexes, queue = [], itertools.count(), RequestQueue()
with LatencyDeployment() as deployment:
    deployment.endpoint = StoreProxy(deployment.endpoint, queue.wait_for_turn).url
    nodes = [deployment.start_node(f"server-{index}") for index in range(NODE_COUNT)]
    run_load(15)
    request_count = queue.request_count
    run_load(5)
    needed_rate = (queue.request_count - request_count) / 5
    queue.requests_per_second = 1.25 * needed_rate
    fraction = measure_timely_fraction()
    require(fraction > 0.95, f"only {fraction:.0%} of the calls are timely before the fault")
    queue.requests_per_second = (1.25 if IS_CONTROL else 0.2) * needed_rate
    run_load(FAULT_DURATION_S)
    queue.requests_per_second = 1.25 * needed_rate
    run_load(RECOVERY_DURATION_S)
    fraction = measure_timely_fraction()
    summary = (
        f"{RECOVERY_DURATION_S} s after the fault, {fraction:.0%} of the calls succeed within 2 s, "
        f"and {queue.request_count - queue.served_count} requests wait in a store that serves "
        f"{queue.requests_per_second:.0f} a second"
    )
report_findings([summary] * (fraction < 0.9), summary)
