#!/usr/bin/env python3
"""docs/operations.md: memory-limit bounds the resident memory of a node.

A node creates 2,000 tables, each with a schema of 100 KB and an open view, which prevents its
unloading. With --control, the tables have no views. No faults.
"""

import os

from _deployment import Deployment
from _memory import MEMORY_LIMIT_OPTIONS, report_peak_memory
from _shards import Connection
from _tables_helpers import IS_CONTROL, create_set_properties

with Deployment() as deployment:
    node = deployment.start_node("server", *MEMORY_LIMIT_OPTIONS)
    connection = Connection(node)
    for index in range(2000):
        table = f"table_{index}"
        mutation = create_set_properties(table, attributes={"schema": os.urandom(50_000).hex()})
        status, reply = connection.send_transaction([mutation], timeout_ms=10_000)
        if status == 200 and not IS_CONTROL:
            path = f"/v1/namespaces/{table}/views"
            status, reply = connection.send_json("POST", path, lease_ms=600_000)
        if status != 200:  # A refusal at a memory bound is correct.
            print(f"{table} got status {status}: {reply}")
            break
    report_peak_memory(node)
