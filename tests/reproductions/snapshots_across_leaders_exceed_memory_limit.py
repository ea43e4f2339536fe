#!/usr/bin/env python3
"""docs/operations.md: memory-limit bounds the resident memory of a node.

Six clients each take 12 snapshots of a table with 10 MB of manifests, through any of three nodes.
With --control, there is one node. No faults.
"""

import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor

from _backup import OperatorDeployment
from _memory import MEMORY_LIMIT_OPTIONS, report_peak_memory
from _shards import Connection

NODE_COUNT = 1 if "--control" in sys.argv else 3
CLIENT_COUNT = 6


def store_table(table_index):
    for _ in range(6):
        put = {"type": "put", "namespace": f"table_{table_index}", "empty": True}
        Connection(random.choice(nodes)).commit_transaction(
            [
                put | {"name": os.urandom(8).hex(), "attributes": {"a": os.urandom(1000).hex()}}
                for _ in range(800)
            ]
        )


def take_snapshots(table_index):
    table = f"table_{table_index}"
    for index in range(12):
        snapshot = {"type": "snapshot", "namespace": table, "to_namespace": f"{table}_{index}"}
        Connection(random.choice(nodes)).commit_transaction([snapshot])


with OperatorDeployment("express") as deployment:
    nodes = [deployment.start_node(f"node{i}", *MEMORY_LIMIT_OPTIONS) for i in range(NODE_COUNT)]
    for index in range(CLIENT_COUNT):
        store_table(index)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(take_snapshots, range(CLIENT_COUNT)))
    report_peak_memory(*nodes)
