#!/usr/bin/env python3
"""docs/operations.md: memory-limit bounds the resident memory of a node.

A node takes a snapshot of 50,000 parts with 2 KB of attributes each. It may also reject the
snapshot. With --control, it only stores the parts. No faults.
"""

import os
import sys

from _deployment import Deployment
from _memory import MEMORY_LIMIT_OPTIONS, report_peak_memory
from _shards import Connection

with Deployment() as deployment:
    node = deployment.start_node("server", *MEMORY_LIMIT_OPTIONS)
    connection = Connection(node)
    for _ in range(100):
        connection.commit_transaction(
            [
                {
                    "type": "put",
                    "namespace": "table",
                    "name": os.urandom(8).hex(),
                    "empty": True,
                    "attributes": {"bounds": os.urandom(1000).hex()},
                }
                for _ in range(500)
            ]
        )
    if "--control" not in sys.argv:
        connection.send_transaction(
            [{"type": "snapshot", "namespace": "table", "to_namespace": "copy"}]
        )
    report_peak_memory(node)
