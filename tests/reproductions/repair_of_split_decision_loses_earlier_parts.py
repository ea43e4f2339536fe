#!/usr/bin/env python3
"""DMG2: a repair loses only what it lists, and keeps a copy of what a divided transaction removes.

A table with 300 parts is split. The root's leader is killed after the decision and before its own
resolutions, and the child on the second node has resolved its intent. The segment with the decision
is truncated. With --control, the writes of both nodes fail after the decision, so no shard has
resolved its intent, and the same segment is truncated.
"""

import time

from _deployment import report_findings
from _losses_helpers import find_segments, interrupt_resolutions, truncate_object
from _repair import IS_CONTROL, OperatorDeployment, call_api, require, stop_node
from _repair_helpers import read_contents

with OperatorDeployment() as deployment:
    blocked_server_ids = ("first", "second") if IS_CONTROL else ("first",)
    contents, log_prefix = interrupt_resolutions(deployment, blocked_server_ids)
    keys = find_segments(deployment, log_prefix, "added", "d")
    require(keys, "the root's log has no decision")
    truncate_object(deployment, keys[0])
    exit_code, report = deployment.run_json(
        "repair", "--discard-lost", "--divide-transactions", "--timeout", "2"
    )
    require(exit_code == 0, f"the repair gave {report}")
    print("listed losses:", [loss["message"] for loss in report["losses"]])
    node = deployment.start_node("reader", "--no-gc")
    require(call_api(node, "GET", "/v1/namespaces/t/parts")[0] == 200, "t is unreadable")
    time.sleep(2)  # The leaders resolve the pending intents.
    kept, copied = (read_contents(node, namespace) for namespace in ("t", ".deed-lost"))
    stop_node(node)
    fsck_exit_code = deployment.run_json("fsck")[0]

expected = set(contents.values())
absent = expected - kept - copied
report_findings(
    [
        f"after the repair of a segment with only a decision, {len(absent)} of {len(expected)} "
        f"earlier parts are neither in t nor in .deed-lost, and fsck exits with {fsck_exit_code}"
    ]
    * bool(absent),
    "each acknowledged part is in t or in .deed-lost",
)
