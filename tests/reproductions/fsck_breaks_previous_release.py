#!/usr/bin/env python3
"""`deed fsck` of this release checks a pool that nodes of 0.2 still serve. They must keep working.

The programs of 0.2 are in DEED_PREVIOUS_BIN_DIR, by default
build/previous-release/build/release/bin, which "./run test-upgrade" builds. The control runs `deed
gc status` in place of `deed fsck`.
"""

import time

from _deployment import report_findings
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    get_previous_deed,
    kill_node,
    publish,
    require,
    start_previous_node,
)

with OperatorDeployment() as deployment:
    node = start_previous_node(deployment, "a", "--gc-interval", "1")
    require(publish(node, "table", "first", b"data")[0] == 200, "a publish failed")
    time.sleep(3)
    exit_code, report = deployment.run_json(*(("gc", "status") if IS_CONTROL else ("fsck",)))
    print(f"exit code {exit_code}: {report}")
    print(
        {
            key: deployment.run_json("inspect", key)[1].get("format_version")
            for key in ("pool", "gc/state")
        }
    )

    findings = []
    process = deployment.start_command("gc", "run", program=get_previous_deed())
    process.communicate()
    if process.returncode != 0:
        findings.append("the collector of 0.2 no longer runs")
    kill_node(node)
    try:
        node = start_previous_node(deployment, "a", "--gc-interval", "1")
        require(
            publish(node, "table", "second", b"data")[0] == 200,
            "a publish after the restart failed",
        )
    except ChildProcessError as error:
        findings.append(f"a node of 0.2 cannot restart: {str(error).strip().splitlines()[-1]}")
    report_findings(findings, "the processes of 0.2 still work")
