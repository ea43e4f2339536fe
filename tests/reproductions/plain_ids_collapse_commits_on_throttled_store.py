#!/usr/bin/env python3
"""REC6: on a throttled store, commits continue at the full rate, also with plain ids.

100 clients insert into one table of one node, each five times a second, with a plain UUIDv7 as the
Idempotency-Key. The store then admits only 100 PUTs a second. With --control, the node creates the
ids, which are aligned.
"""

import json
import sys
import time

from _deployment import generate_operation_id, report_findings
from _log import LogDeployment
from _shards import Connection, run_threads
from _tables_helpers import create_put

CLIENT_COUNT, INTERVAL_S, DURATION_S = 100, 0.2, 8

with LogDeployment("--latency", "s3") as deployment:
    node = deployment.start_node("server")
    connections = [Connection(node) for _ in range(CLIENT_COUNT)]
    commit_times = []

    def insert_part(thread_index, step_index):
        start_time = time.monotonic()
        body = json.dumps({"mutations": [create_put("events", f"{thread_index}_{step_index}")]})
        headers = {} if "--control" in sys.argv else {"Idempotency-Key": generate_operation_id()}
        status, _ = connections[thread_index].send_json("POST", "/v1/transactions", body, headers)
        if status == 200:
            commit_times.append(time.monotonic())
        time.sleep(max(0, start_time + INTERVAL_S - time.monotonic()))

    def measure_commit_rate():
        time.sleep(3)
        commit_times.clear()
        time.sleep(DURATION_S)
        return len(commit_times) / DURATION_S

    with run_threads(CLIENT_COUNT, insert_part):
        full_rate = measure_commit_rate()
        deployment.set_faults({"methods": ["PUT"], "max_requests_per_second": 100})
        throttled_rate = measure_commit_rate()
        deployment.set_faults()
summary = f"{full_rate:.0f} commits a second fell to {throttled_rate:.0f} on the throttled store"
report_findings([summary] * (throttled_rate < full_rate / 2), summary)
