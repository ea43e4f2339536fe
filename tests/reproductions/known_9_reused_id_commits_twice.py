#!/usr/bin/env python3
"""OUT2: an id takes effect at most once with one first name, and other mutations then get 422.

One id publishes 16 different names in a split namespace, and then removes each of
them. Each name must have its true outcome, also for a wait, and no second use of a name may be
executed. With --control, --max-shards 1 prevents the split, and only one name may commit.
"""

import json
import sys

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection, split_namespace

is_control = "--control" in sys.argv
with Deployment() as deployment:
    nodes = [
        deployment.start_node(
            f"server{index}", "--split-load", "20", "--max-shards", "1" if is_control else "256"
        )
        for index in range(4)
    ]
    connection = Connection(nodes[0])
    connection.publish_part("table", "seed")
    if not is_control:
        split_namespace(nodes, "table")
    operation_id = generate_operation_id(offset_s=1)
    statuses = [
        connection.send_publish("table", f"part_{index}", operation_id=operation_id)[0]
        for index in range(16)
    ]
    names = {part["name"] for part in connection.list_page("table", prefix="part_")["parts"]}
    findings = [f"one shard committed {len(names)} uses"] * (is_control and len(names) > 1)
    for index, status in enumerate(statuses):
        name = f"part_{index}"
        path = f"/v1/namespaces/table/operations/{operation_id}?first_name={name}&timeout_ms=1000"
        wait_status, outcome = connection.send_json("GET", path)
        body = json.dumps({"mutations": [{"type": "remove", "namespace": "table", "name": name}]})
        reuse_status, _ = connection.send_json(
            "POST", "/v1/transactions", body, {"Idempotency-Key": operation_id}
        )
        expected = 200 if name in names else 422
        if (status, wait_status, reuse_status) != (expected, expected, 422) or any(
            part["name"] != name for part in outcome.get("parts", [])
        ):
            findings.append(f"{name} got {status}, its wait {wait_status}, a reuse {reuse_status}")
print(f"statuses: {statuses}")
report_findings(findings, "each use of the id has its true outcome")
