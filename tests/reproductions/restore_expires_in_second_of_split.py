#!/usr/bin/env python3
"""The state before an operation is `expired` at once if the operation follows a split within the
same second.

With --control, the operations start 1.1 s after the split.
"""

import sys
import time

from _deployment import Deployment, report_findings, wait_until
from _history import call_api, publish_files

OPTIONS = ["--split-load", "20", "--max-shards", "2"]


def count_splits():
    return sum(
        call_api(node, "GET", "/v1/status")[1]["counters"].get("shard.splits", 0) for node in nodes
    )


def is_split(namespace, previous_count):
    for _ in range(20):
        call_api(nodes[0], "GET", f"/v1/namespaces/{namespace}/parts/absent")
    return count_splits() > previous_count


with Deployment() as deployment:
    nodes = [deployment.start_node(f"server-{index}", *OPTIONS) for index in range(2)]
    failures = []
    for table_index in range(5):
        namespace = f"table-{table_index}"
        publish_files(nodes[0], namespace, "first", {"data": b"1"})
        wait_until(lambda: is_split(namespace, table_index), "a split")  # noqa: B023
        time.sleep(1.1 if "--control" in sys.argv else 0.02)
        outcomes = [
            publish_files(nodes[0], namespace, f"part-{index}", {"data": b"1"})
            for index in range(4)
        ]
        status, reply = call_api(
            nodes[0],
            "POST",
            f"/v1/namespaces/{namespace}/restores",
            {"before": outcomes[-1]["operation_id"], "dry_run": True},
        )
        if status != 200:
            failures.append(f"status {status} ({reply['message']})")
    report_findings(
        [f"{len(failures)} of 5 restores before the fourth publish after a split: {failures[0]}"]
        if failures
        else [],
        "all restores succeeded",
    )
