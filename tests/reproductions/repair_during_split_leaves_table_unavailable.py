#!/usr/bin/env python3
"""DMG2, DMG7: after a repair that exits with 0, a split table can never be listed again.

The nodes are killed after the decision of a split and before its resolution. The segment with the
intent of the child on the second node is truncated. That child then never gets the new shard map.
In the control, the split finishes before the kill.
"""

import time

from _deployment import report_findings
from _repair import OperatorDeployment, call_api, require, stop_node
from _repair_helpers import (
    has_internal_part,
    inspect_object,
    interrupt_split,
    list_slot_keys,
    read_file,
)

with OperatorDeployment() as deployment:
    contents, root_log_prefix = interrupt_split(deployment)
    keys = [
        key
        for key in sorted(list_slot_keys(deployment))
        if not key.startswith(root_log_prefix)
        and any(
            has_internal_part(change, "added", "i")
            for change in inspect_object(deployment, key).get("changes", [])
        )
    ]
    require(keys, "the second node has logged no intent")
    deployment.send_store_request(
        "PUT", keys[0], deployment.send_store_request("GET", keys[0])[:-5]
    )
    for _ in range(2):  # The second repair follows a start of a node.
        exit_code, report = deployment.run_json(
            "repair", "--discard-lost", "--divide-transactions", "--verify-data", "--timeout", "3"
        )
        require(exit_code == 0, f"the repair gave {report}")
        node = deployment.start_node("server", "--join-delay", "3")
        status, page = call_api(node, "GET", "/v1/namespaces/t/parts?timeout_ms=20000")
        print(f"the repair listed {len(report['losses'])} losses; the listing got {status}")
        if status == 200:
            break
        time.sleep(5)
        stop_node(node)
    fsck_exit_code = deployment.run_json("fsck")[0]
    node = deployment.start_node("server")
    statuses = [read_file(node, "t", name)[0] for name in list(contents)[:4]]

report_findings(
    []
    if status == 200
    else [
        f"after two repairs with exit code 0, the listing gets {status} {page.get('message')!r}, "
        f"reads get {statuses}, and fsck exits with {fsck_exit_code}"
    ],
    "the table can be listed",
)
