#!/usr/bin/env python3
"""docs/http-api.md: a drop with `if_owner_prefix` removes no part of another owner.

A node of 0.3.0 (in DEED_FORMAT_3_BIN_DIR) leads the namespace, and this build forwards the drop to
it. With --control, this build leads it.
"""

import json

from _deployment import Deployment, report_findings
from _older_node import start_older_node
from _shards import Connection

with Deployment() as deployment:
    leader = Connection(start_older_node(deployment, "server0"))
    leader.publish_part("table", "foreign")
    drop = {"type": "drop", "namespace": "table", "permanent": True, "if_owner_prefix": "other"}
    _, outcome = Connection(deployment.start_node("server1")).send_json(
        "POST", "/v1/transactions", json.dumps({"mutations": [drop]})
    )
    status, _ = leader.send_json("GET", "/v1/namespaces/table/parts/foreign")
report_findings(
    [f"the part of another owner got {status} after the drop"] * (status != 200),
    f"the part remains, and the drop gave {outcome}",
)
