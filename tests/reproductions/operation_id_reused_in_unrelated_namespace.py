#!/usr/bin/env python3
"""OUT2, OUT3: an id commits once, also if its two uses have no namespace in common.

With --control, all requests name the same namespace.
"""

import sys

from _deployment import Deployment, report_findings
from _shards import Connection

is_control = "--control" in sys.argv
with Deployment() as deployment:
    connection = Connection(deployment.start_node("server0"))
    operation_id = connection.publish_part("first", "part")["operation_id"]
    publish_status, _ = connection.send_publish(
        "first" if is_control else "second", "other", operation_id=operation_id
    )
    abort_status, _ = connection.send_json(
        "DELETE", f"/v1/namespaces/{'first' if is_control else 'third'}/operations/{operation_id}"
    )
report_findings(
    [f"a publish with a committed id got {publish_status}"] * (publish_status != 422)
    + ["the abort of a committed id answered refused"] * (abort_status == 412),
    "the operation id took effect once",
)
