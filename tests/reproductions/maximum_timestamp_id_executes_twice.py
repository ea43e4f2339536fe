#!/usr/bin/env python3
"""OUT2, SH4: a retry after a split takes effect at most once, and returns the first outcome.

An overwrite has an id with the greatest UUIDv7 timestamp. Another writer replaces the part, the
namespace gets the load for a split, and the overwrite is retried. With --control, the id has the
current time. --split-load is low to get the split.
"""

import sys
import time

from _deployment import Deployment, generate_operation_id, read_part, report_findings
from _shards import Connection, run_publish_load, sum_counter

operation_id = (
    generate_operation_id() if "--control" in sys.argv else "ffffffff-ffff-7000-8000-000000000001"
)
findings = []
with Deployment() as deployment:
    nodes = [deployment.start_node(f"server{index}", "--split-load", "20") for index in range(4)]
    connection = Connection(nodes[0])
    first_status, first_outcome = connection.send_publish(
        "table", "part", b"old", operation_id, overwrite="true"
    )
    connection.publish_part("table", "part", b"new", overwrite="true")
    with run_publish_load(nodes, "table"):
        time.sleep(5)
    _, second_outcome = connection.send_publish(
        "table", "part", b"old", operation_id, overwrite="true"
    )
    content = read_part(nodes[0], "table", "part")[1]
    print(
        f"{sum_counter(nodes, 'shard.splits')} splits; first outcome {first_outcome.get('parts')}, "
        f"second outcome {second_outcome.get('parts')}; content {content}"
    )
    if first_status == 200 and content != b"new":
        findings.append("the retry executed again, and replaced a later acknowledged write")
report_findings(findings, "the operation took effect at most once")
