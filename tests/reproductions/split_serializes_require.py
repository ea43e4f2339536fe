#!/usr/bin/env python3
"""SH1: callers see one namespace across a split, and need no change.

Each insert is one transaction: a `require` of the part `schema`, and a `put` of a new name. 400
callers on four servers offer more than --split-load. After 10 s, the outcomes of 60 s are counted;
each insert has the default timeout of 30 s. With --control, --max-shards 1 prevents the split. S3
latency, no faults.
"""

import sys
import time

from _deployment import Deployment, build_tar, report_findings
from _shards import Connection, run_threads, sum_counter, use_store_latency

THREAD_COUNT, WARM_UP_S, MEASUREMENT_S = 400, 10, 60
ARCHIVE = build_tar({"data": b"rows"})
with Deployment() as deployment:
    use_store_latency(deployment, "s3")
    options = ("--split-load", "300", "--max-shards", "1" if "--control" in sys.argv else "256")
    nodes = [deployment.start_node(f"server{index}", *options) for index in range(4)]
    Connection(nodes[0]).publish_part("table", "schema")
    connections = [Connection(nodes[index % len(nodes)]) for index in range(THREAD_COUNT)]
    statuses = []

    def insert_part(thread_index, step_index):
        connection = connections[thread_index]
        time.sleep(0.3)
        upload = connection.send_json("POST", "/v1/namespaces/table/uploads", ARCHIVE)[1]
        statuses.append(
            connection.send_transaction(
                [
                    {
                        "type": "put",
                        "namespace": "table",
                        "name": f"{thread_index}_{step_index}",
                        "upload_id": upload["upload_id"],
                    },
                    {"type": "require", "namespace": "table", "name": "schema"},
                ]
            )[0]
            if "upload_id" in upload
            else 503
        )

    with run_threads(THREAD_COUNT, insert_part):
        time.sleep(WARM_UP_S)
        first_index = len(statuses)
        time.sleep(MEASUREMENT_S)
        measured_statuses = statuses[first_index:]
        split_count = sum_counter(nodes, "shard.splits")
committed_count = measured_statuses.count(200)
unresolved_count = len(measured_statuses) - committed_count
summary = (
    f"after {split_count} splits, {committed_count / MEASUREMENT_S:.0f} inserts a second commit, "
    "and "
    f"{unresolved_count} of {len(measured_statuses)} are unresolved"
)
report_findings([summary] * (unresolved_count > len(measured_statuses) / 100), summary)
