#!/usr/bin/env python3
"""The upgrade of a pool of 0.2 takes longer than the node's `timeout`, although each step is
shorter. The node must start.

The programs of 0.2 are in DEED_PREVIOUS_BIN_DIR, by default
build/previous-release/build/release/bin. The control has a timeout that exceeds the whole upgrade.
"""

from concurrent.futures import ThreadPoolExecutor

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, publish, require, start_previous_node, stop_node

TABLE_COUNT = 8000

with OperatorDeployment("--latency", "express") as deployment:
    node = start_previous_node(deployment, "a")
    with ThreadPoolExecutor(32) as executor:
        statuses = set(
            executor.map(
                lambda index: publish(node, f"table_{index}", "part", b"data")[0],
                range(TABLE_COUNT),
            )
        )
    require(statuses == {200}, f"the publishes gave {statuses}")
    stop_node(node)
    deployment.set_faults([{"key_prefix": "pool/namespaces/", "latency_multiplier": 15}])
    findings = []
    try:
        deployment.start_node("a", "--timeout", "100" if IS_CONTROL else "5")
    except ChildProcessError as error:
        require(
            deployment.run_json("inspect", "pool")[1]["format_version"] >= 3,
            f"a step of the upgrade failed: {error}",
        )
        findings.append(
            f"the node finished the upgrade and then exited: {str(error).strip().splitlines()[-1]}"
        )
    report_findings(findings, "the node started")
