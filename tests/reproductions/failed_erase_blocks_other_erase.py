#!/usr/bin/env python3
"""A second `deed gc erase` reaches its timeout while a first one runs. The first must still finish.

The control runs `deed gc run` as the second command.
"""

from _deployment import report_findings, wait_until
from _repair import IS_CONTROL, OperatorDeployment, collect_json, publish, require

with OperatorDeployment() as deployment:
    node = deployment.start_node("a", "--gc-interval", "2")
    require(publish(node, "table", "part", b"data")[0] == 200, "the publish failed")
    first = deployment.start_command("gc", "erase", "--max-duration", "90", "--json")
    wait_until(
        lambda: deployment.get_collector_state().get("erasure_request_number"), "the first request"
    )
    print(
        "second command: "
        f"{deployment.run_json('gc', 'run' if IS_CONTROL else 'erase', '--max-duration', '0.4')}"
    )
    exit_code, report = collect_json(first)
    report_findings(
        [f"the first erasure of a healthy pool with one part waited for 90 s and failed: {report}"]
        if exit_code != 0
        else [],
        "the first erasure finished",
    )
