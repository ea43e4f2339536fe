#!/usr/bin/env python3
"""VIEW4: a state before an operation is available for `gc-retention`.

Parts are published one after another into a split table. Then a server that leads one of its shards
shuts down. With --control, all servers keep running.
"""

import json
import sys

from _deployment import Deployment, report_findings
from _shards import Connection, fail_setup, spread_namespace

with Deployment() as deployment:
    nodes = [deployment.start_node(f"server{index}", "--split-load", "20") for index in range(4)]
    Connection(nodes[0]).publish_part("table", "seed")
    spread_namespace(nodes, "table")
    leader = next(node for node in nodes if "table#2" in Connection(node).list_led_shards())
    connection = Connection(next(node for node in nodes if node is not leader))
    names = [f"part_{index:02}" for index in range(20)]
    operation_ids = [connection.publish_part("table", name)["operation_id"] for name in names]
    if "--control" not in sys.argv:
        leader["process"].terminate()
        leader["process"].wait()
    findings = []
    for index, operation_id in enumerate(operation_ids):
        target = f"restored_{index}"
        status, report = connection.send_json(
            "POST",
            "/v1/namespaces/table/restores",
            json.dumps({"to_namespace": target, "before": operation_id, "prefix": "part_"}),
        )
        if status not in (200, 410):
            fail_setup(f"the restore got status {status}, {report}")
        restored_names = [part["name"] for part in connection.list_page(target)["parts"]]
        if status != 200 or restored_names != names[: min(index, len(restored_names))]:
            findings.append(f"the restore before {names[index]} got status {status}: {report}")
report_findings(findings[:3], "each restore gave a state before its operation")
