#!/usr/bin/env python3
"""deed_namespace_dropped_parts and deed_namespace_bytes must include the parts that a drop retains.

With --control, the drop is permanent, so it retains nothing.
"""

import json
import sys
import time

from _deployment import Deployment, publish_part, report_findings, send_request
from _user import exit_with_setup_error, scrape_node

PART_COUNT = 30
PART_BYTES = 10_000
is_permanent = "--control" in sys.argv

with Deployment() as deployment:
    node = deployment.start_node("server-0")
    if any(
        publish_part(node, "table", f"part_{index}", bytes([index]) * PART_BYTES)[0] != 200
        for index in range(PART_COUNT)
    ):
        exit_with_setup_error("a publish was not committed")
    mutation = {"type": "drop", "namespace": "table", "permanent": is_permanent}
    if (
        send_request(
            node["url"], "POST", "/v1/transactions", json.dumps({"mutations": [mutation]})
        )[0]
        != 200
    ):
        exit_with_setup_error("the drop was not committed")
    time.sleep(3)
    drops = json.loads(send_request(node["url"], "GET", "/v1/namespaces/table/views")[1])["drops"]
    if len(drops) != (0 if is_permanent else 1):
        exit_with_setup_error(f"unexpected restorable drops: {drops}")
    metrics = scrape_node(node)
    actual = tuple(
        int(metrics.get(f'deed_namespace_{name}{{deed_namespace="table"}}', 0))
        for name in ("dropped_parts", "bytes")
    )
    expected = (0, 0) if is_permanent else (PART_COUNT, PART_COUNT * PART_BYTES)
    summary = (
        f"(deed_namespace_dropped_parts, deed_namespace_bytes) is {actual}; expected {expected}"
    )
    report_findings([summary] if actual != expected else [], summary)
