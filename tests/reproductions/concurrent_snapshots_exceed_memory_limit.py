#!/usr/bin/env python3
"""docs/operations.md: memory-limit bounds the resident memory of a node.

A node takes eight snapshots of 10,000 parts with 2 KB of attributes each at once. With --control,
it takes one. No faults.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment
from _memory import (
    MEMORY_LIMIT_OPTIONS,
    report_peak_memory,
    send_snapshot,
    store_parts_with_attributes,
)
from _shards import Connection

SNAPSHOT_COUNT = 1 if "--control" in sys.argv else 8

with Deployment() as deployment:
    source, node = (deployment.start_node(name, *MEMORY_LIMIT_OPTIONS) for name in ("a", "b"))
    store_parts_with_attributes(Connection(source), 10_000)
    names = [f"copy_{index}" for index in range(SNAPSHOT_COUNT)]
    with ThreadPoolExecutor(SNAPSHOT_COUNT) as executor:
        outcomes = list(executor.map(lambda name: send_snapshot(Connection(node), name), names))
    assert all(outcome.get("outcome") == "committed" for outcome in outcomes), outcomes
    report_peak_memory(node)
