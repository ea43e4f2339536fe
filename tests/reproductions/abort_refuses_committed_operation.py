#!/usr/bin/env python3
"""OUT1, OUT3: an abort never answers `refused` for an operation that has taken effect.

It aborts, in a table that each has changed: a rename whose home is another namespace, the key of a
restore, and the transaction of that restore, whose id the restored part shows. With --control, it
aborts the two transactions in their homes.
"""

import json
import sys

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, fail_setup

is_control = "--control" in sys.argv
with Deployment() as deployment:
    connection = Connection(deployment.start_node("server0"))
    for name in ("kept", "moved"):
        connection.publish_part("table", name)
    rename = {"type": "rename", "namespace": "table", "name": "moved", "to_name": "moved"}
    rename_id = connection.commit_transaction([rename | {"to_namespace": "detached"}])[
        "operation_id"
    ]
    drop_id = connection.commit_transaction([{"type": "drop", "namespace": "table"}])[
        "operation_id"
    ]
    restore_key = generate_operation_id()
    status, report = connection.send_json(
        "POST",
        "/v1/namespaces/table/restores",
        json.dumps({"to_namespace": "table", "before": drop_id}),
        {"Idempotency-Key": restore_key},
    )
    if status != 200:
        fail_setup(f"the restore got status {status}, {report}")
    restore_id = connection.list_page("table")["parts"][0]["operation_id"]
    cases = [
        ("the rename", "detached" if is_control else "table", rename_id, 200),
        ("the restore's transaction", ".deed-restore" if is_control else "table", restore_id, 200),
    ] + [("the restore's key", "table", restore_key, 400)] * (not is_control)
    findings = []
    for description, namespace, operation_id, expected_status in cases:
        for method in ("DELETE", "GET"):
            status, reply = connection.send_json(
                method, f"/v1/namespaces/{namespace}/operations/{operation_id}"
            )
            if status != expected_status:
                findings.append(f"{method} of {description} got {status}, {reply.get('outcome')}")
report_findings(findings, "no abort or wait denied an effect")
