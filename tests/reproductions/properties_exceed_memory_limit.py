#!/usr/bin/env python3
"""docs/operations.md: memory-limit bounds the resident memory of a node.

A node leads 1,500 tables, each with a schema of 100 KB in its properties. With --control, each
schema has 100 bytes. No faults.
"""

import os
import sys

from _deployment import Deployment
from _memory import MEMORY_LIMIT_OPTIONS, report_peak_memory
from _shards import Connection

SCHEMA_BYTES = 100 if "--control" in sys.argv else 100_000
with Deployment() as deployment:
    node = deployment.start_node("server", *MEMORY_LIMIT_OPTIONS)
    connection = Connection(node)
    for index in range(1500):
        attributes = {"schema": os.urandom(SCHEMA_BYTES // 2).hex()}
        connection.commit_transaction(
            [{"type": "set_properties", "namespace": f"table_{index}", "attributes": attributes}]
        )
    report_peak_memory(node)
