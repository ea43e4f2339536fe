#!/usr/bin/env python3
"""OUT2: an operation id takes effect at most once, and other mutations with it get 422.

One id publishes 16 different names in a split namespace. With --control, --max-shards 1 prevents
the split.
"""

import sys

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, split_namespace

is_control = "--control" in sys.argv
with Deployment() as deployment:
    nodes = [
        deployment.start_node(
            f"server{index}", "--split-load", "20", "--max-shards", "1" if is_control else "256"
        )
        for index in range(4)
    ]
    connection = Connection(nodes[0])
    connection.publish_part("table", "seed")
    if not is_control:
        split_namespace(nodes, "table")
    operation_id = generate_operation_id(offset_s=1)
    statuses = [
        connection.send_publish("table", f"part_{index}", operation_id=operation_id)[0]
        for index in range(16)
    ]
    part_count = len(connection.list_page("table", prefix="part_")["parts"])
print(f"statuses: {statuses}")
report_findings(
    [f"one operation id bound {part_count} parts in separate commits"] * (part_count > 1),
    "the operation id took effect once",
)
