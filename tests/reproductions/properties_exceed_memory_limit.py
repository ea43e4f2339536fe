#!/usr/bin/env python3
"""docs/operations.md: memory-limit bounds the resident memory of a node.

A node creates 1,500 tables, each with a schema of 100 KB in its properties. It then publishes a
part to each, and reads the schemas. With --control, each schema has 100 bytes. No faults.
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
    schemas = {f"table_{index}": os.urandom(SCHEMA_BYTES // 2).hex() for index in range(1500)}
    for table, schema in schemas.items():
        connection.commit_transaction(
            [{"type": "set_properties", "namespace": table, "attributes": {"schema": schema}}]
        )
    for table in schemas:
        connection.publish_part(table, "part")
    for table, schema in schemas.items():
        properties = connection.get_json(f"/v1/namespaces/{table}/properties")
        assert properties["attributes"] == {"schema": schema}, table
    report_peak_memory(node)
