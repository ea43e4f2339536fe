#!/usr/bin/env python3
"""TX11, REC1: concurrent transactions that each snapshot the same two tables all commit in turn.

One node leads two tables of one part each. Eight clients send such transactions to a second node,
in a closed loop, with the store latency of S3. With --control, there are three clients.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings
from _shards import Connection, sum_counter, use_store_latency

CLIENT_COUNT = 3 if "--control" in sys.argv else 8
DURATION_S = 8
TIMEOUT_MS = 20000
SOURCES = ("first", "second")

with Deployment() as deployment, ThreadPoolExecutor(CLIENT_COUNT) as executor:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server{index}") for index in range(2)]
    for source in SOURCES:
        Connection(nodes[0]).publish_part(source, "part")
    end_time = time.monotonic() + DURATION_S

    def send_snapshots(client_index):
        connection = Connection(nodes[1])
        statuses = []
        time.sleep(0.03 * client_index)
        while time.monotonic() < end_time:
            suffix = f"_{client_index}_{len(statuses)}"
            mutations = [
                {"type": "snapshot", "namespace": source, "to_namespace": source + suffix}
                for source in SOURCES
            ]
            statuses.append(connection.send_transaction(mutations, timeout_ms=TIMEOUT_MS)[0])
        return statuses

    statuses = sum(executor.map(send_snapshots, range(CLIENT_COUNT)), [])
    aborted_count = sum_counter(nodes, "shard.aborted_tries")
summary = (
    f"{statuses.count(200)} transactions committed, {statuses.count(504)} were unresolved after "
    f"{TIMEOUT_MS} ms, and {aborted_count} tries were aborted"
)
report_findings([summary] * (504 in statuses), summary)
