#!/usr/bin/env python3
"""OUT1, OUT3: an operation that an abort has refused never takes effect.

This build aborts an id in `table`. Only then, a node of 0.3.0 (in DEED_FORMAT_3_BIN_DIR) starts,
and gets a rename with that id from `table` to `detached`. With --control, this build gets it.
"""

import json

from _deployment import Deployment, generate_operation_id, report_findings
from _older_node import start_older_node
from _shards import Connection

with Deployment() as deployment:
    connection = Connection(deployment.start_node("server0"))
    connection.publish_part("table", "moved")
    operation_id = generate_operation_id()
    abort_status, _ = connection.send_json(
        "DELETE", f"/v1/namespaces/table/operations/{operation_id}"
    )
    rename = {"type": "rename", "namespace": "table", "name": "moved", "to_name": "moved"}
    body = json.dumps({"mutations": [rename | {"to_namespace": "detached"}]})
    status, _ = Connection(start_older_node(deployment, "server1")).send_json(
        "POST", "/v1/transactions", body, {"Idempotency-Key": operation_id}
    )
report_findings(
    ["a rename has committed after its abort was refused"] * ((abort_status, status) == (412, 200)),
    f"the abort got {abort_status}, and the rename {status}",
)
