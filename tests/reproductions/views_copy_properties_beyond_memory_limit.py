"""MEM1: each open view keeps several copies of its table's properties outside memory-limit.

A read-only token opens 2,000 views of one table with a schema of 100 KB. With --control, the schema
has 100 bytes.
"""

import json
import os
from pathlib import Path

from _deployment import Deployment
from _memory import MEMORY_LIMIT_OPTIONS, report_peak_memory
from _shards import Connection, fail_setup
from _tables_helpers import IS_CONTROL, create_put, create_set_properties

VIEW_COUNT = 2000
SCHEMA_BYTES = 100 if IS_CONTROL else 100_000

with Deployment() as deployment:
    read_token_path = Path(deployment.directory.name, "read_token")
    read_token_path.write_text("read-token")
    node = deployment.start_node(
        "server",
        *MEMORY_LIMIT_OPTIONS,
        f"--read-token-file={read_token_path}",
        environment={"DEED_TOKEN": "write-token"},
    )
    connection = Connection(node)
    attributes = {"schema": os.urandom(SCHEMA_BYTES // 2).hex()}
    mutations = [create_set_properties("table", attributes=attributes), create_put("table", "part")]
    status, outcome = connection.send_json(
        "POST",
        "/v1/transactions",
        json.dumps({"mutations": mutations}),
        {"Authorization": "Bearer write-token"},
    )
    if status != 200:
        fail_setup(f"the creation of the table got status {status}: {outcome}")
    for index in range(VIEW_COUNT):
        status, reply = connection.send_json(
            "POST", "/v1/namespaces/table/views", headers={"Authorization": "Bearer read-token"}
        )
        if status != 200:  # A refusal at a memory bound is correct.
            print(f"view {index} got status {status}: {reply}")
            break
    report_peak_memory(node)
