#!/usr/bin/env python3
"""`deed repair --discard-lost` gives up lost receipts, while a node restarts and acknowledges
parts.

The control restarts the node and publishes the same parts before the repair starts.
"""

import os
import signal

from _deployment import read_part, report_findings, wait_until
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    archive_receipts,
    collect_json,
    list_parts,
    publish,
    require,
    stop_node,
)

NEW_PART_COUNT = 20


def restart_and_publish(deployment, node):
    stop_node(node)
    node = deployment.start_node("a")
    contents = {f"new_{index}": os.urandom(100) for index in range(NEW_PART_COUNT)}
    return node, {
        name: content
        for name, content in contents.items()
        if publish(node, "table", name, content)[0] == 200
    }


with OperatorDeployment("--latency", "express") as deployment:
    node = deployment.start_node("a")
    deployment.send_store_request("DELETE", archive_receipts(deployment, node))
    exit_code, report = deployment.run_json("fsck")
    require(
        {problem["kind"] for problem in report["problems"]} == {"lost_receipts"},
        f"fsck reported {report}",
    )

    if IS_CONTROL:
        node, acknowledged = restart_and_publish(deployment, node)
    # The latency and the pause stand for the duration of the trace in a large pool.
    deployment.set_faults([{"client": "repair", "latency_multiplier": 20}])
    repair = deployment.start_command("repair", "--discard-lost", "--json", client="repair")
    wait_until(
        lambda: repair.poll() is not None or deployment.get_collector_state().get("stop_reason"),
        "the repair to stop the collector",
    )
    if not IS_CONTROL:
        repair.send_signal(signal.SIGSTOP)
        node, acknowledged = restart_and_publish(deployment, node)
        repair.send_signal(signal.SIGCONT)
    deployment.set_faults([])
    require(acknowledged, "no publish was acknowledged")
    exit_code, report = collect_json(repair)
    print(f"repair: exit code {exit_code}: {report}")

    stop_node(node)
    node = deployment.start_node("b")
    lost_names = [
        name
        for name, content in acknowledged.items()
        if read_part(node, "table", name) != (200, content)
    ]
    print(f"listing: {sorted(list_parts(node, 'table') or [])}")
    print(f"fsck: {deployment.run_json('fsck', '--verify-data')}")
    report_findings(
        [
            f"{len(lost_names)} of {len(acknowledged)} acknowledged parts are gone (a read gives "
            f"{read_part(node, 'table', lost_names[0])[0]}); the repair exited with {exit_code}"
        ]
        if lost_names
        else [],
        "every acknowledged part is readable after the repair",
    )
