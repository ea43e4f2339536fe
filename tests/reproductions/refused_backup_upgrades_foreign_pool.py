#!/usr/bin/env python3
"""BAK4: a backup that refuses another pool as its destination must leave that pool unchanged.

The destination is a stopped pool of release 0.2. With --control, no backup runs.
"""

from _deployment import read_part, report_findings
from _repair import IS_CONTROL, OperatorDeployment, publish, require, start_previous_node, stop_node

with OperatorDeployment() as deployment:
    previous_node = start_previous_node(deployment, "previous", prefix="foreign")
    require(
        publish(previous_node, "table", "part", b"foreign")[0] == 200,
        "the publish to the foreign pool failed",
    )
    stop_node(previous_node)
    require(
        publish(deployment.start_node("a"), "table", "part", b"source")[0] == 200,
        "the publish to the source failed",
    )

    if not IS_CONTROL:
        exit_code, result = deployment.run_json("backup", "--to", "s3://deed/foreign")
        require(exit_code != 0, "the backup accepted the foreign pool")
        print(f"the backup exited with {exit_code}: {result}")

    try:
        status, _ = read_part(
            start_previous_node(deployment, "previous", prefix="foreign"), "table", "part"
        )
        findings = [] if status == 200 else [f"a read in the foreign pool got {status}"]
    except ChildProcessError as error:
        findings = [f"the refused destination no longer opens with its own release: {error}"]
    report_findings(findings, "the foreign pool still opens with its own release")
