#!/usr/bin/env python3
"""docs/operations.md: memory-limit bounds the resident memory of a node.

A node takes a snapshot of 50,000 parts with 2 KB of attributes each. It may also reject the
snapshot. With --control, it only stores the parts. Two more nodes must commit a snapshot of 10,000
such parts in a split table, and refuse one of 20,000. No faults.
"""

import sys

from _deployment import Deployment, report_findings
from _memory import (
    MEMORY_LIMIT_OPTIONS,
    report_peak_memory,
    send_snapshot,
    store_parts_with_attributes,
)
from _shards import Connection, split_namespace

IS_CONTROL = "--control" in sys.argv

with Deployment() as deployment:
    nodes = [
        deployment.start_node(name, *MEMORY_LIMIT_OPTIONS, "--split-load", "100")
        for name in ("server-0", "server-1")
    ]
    split_namespace(nodes, "table")
    for index, expected_reason in enumerate(() if IS_CONTROL else (None, "memory_limit")):
        store_parts_with_attributes(Connection(nodes[0]), 10_000)
        outcome = send_snapshot(Connection(nodes[1]), f"copy_{index}")
        if outcome.get("reason") != expected_reason:
            report_findings([f"snapshot {index} of the split table returned {outcome}"], "")

with Deployment() as deployment:
    node = deployment.start_node("server", *MEMORY_LIMIT_OPTIONS)
    connection = Connection(node)
    store_parts_with_attributes(connection, 50_000)
    if not IS_CONTROL:
        send_snapshot(connection, "copy")
    report_peak_memory(node)
