#!/usr/bin/env python3
"""SH6: concurrent transactions with two snapshots do not starve the writes to their sources.

Two unsplit tables of nine parts each have 16 writers, with default settings and the store latency
of S3. Sixteen clients snapshot both tables in each transaction. With --control, each of their
transactions snapshots only one table.
"""

import random
import sys
import time

from _deployment import Deployment, report_findings
from _shards import Connection, run_threads, use_store_latency
from _tables_helpers import create_put

WRITER_COUNT, SNAPSHOT_CLIENT_COUNT, DURATION_S, MAX_WRITE_DURATION_S = 16, 16, 25, 4
TABLES = ("first", "second")
SOURCE_COUNT = 1 if "--control" in sys.argv else 2

with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    nodes = [deployment.start_node(f"server{index}") for index in range(3)]
    for node, table in zip(nodes, TABLES, strict=False):
        Connection(node).commit_transaction([create_put(table, "source")])
    client_count = WRITER_COUNT + SNAPSHOT_CLIENT_COUNT
    connections = [Connection(nodes[index % 3]) for index in range(client_count)]
    write_durations_s, snapshot_durations_s = [], []

    def send_transaction(thread_index, step_index):
        time.sleep(random.uniform(0, 0.1))
        start_time, suffix = time.monotonic(), f"_{thread_index}_{step_index}"
        if thread_index < WRITER_COUNT:
            durations_s = write_durations_s
            mutations = [create_put(TABLES[thread_index % 2], f"p{thread_index}", overwrite=True)]
        else:
            durations_s = snapshot_durations_s
            mutations = [
                {"type": "snapshot", "namespace": table, "to_namespace": table + suffix}
                for table in random.sample(TABLES, SOURCE_COUNT)
            ]
        connections[thread_index].send_transaction(mutations)
        durations_s.append(time.monotonic() - start_time)

    with run_threads(client_count, send_transaction):
        time.sleep(DURATION_S)
summary = (
    f"the slowest of {len(write_durations_s)} writes took {max(write_durations_s):.1f} s, and the "
    f"slowest of {len(snapshot_durations_s)} transactions with snapshots "
    f"{max(snapshot_durations_s):.1f} s"
)
report_findings([summary] * (max(write_durations_s) > MAX_WRITE_DURATION_S), summary)
