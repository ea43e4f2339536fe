#!/usr/bin/env python3
"""OUT2: a derived id commits once, also if its two uses have no namespace in common.

With --control, both requests name the same namespace.
"""

import sys

from _deployment import Deployment, generate_operation_id, report_findings
from _shards import Connection

plain_id = generate_operation_id()
# Version 8, without a `min_try_time_ms`.
derived_id = plain_id[:14] + "8000" + plain_id[18:]
with Deployment() as deployment:
    connection = Connection(deployment.start_node("server0"))
    connection.publish_part("first", "part", operation_id=derived_id)
    status, _ = connection.send_publish(
        "first" if "--control" in sys.argv else "second", "other", operation_id=derived_id
    )
report_findings(
    [f"a publish with a committed id got {status}"] * (status != 422),
    "the operation id took effect once",
)
