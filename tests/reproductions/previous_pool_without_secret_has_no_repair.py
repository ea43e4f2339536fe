#!/usr/bin/env python3
"""The object `secret` of a stopped pool of 0.2 is corrupt. An upgrade, `deed repair` and
`deed rotate-secret`, in any order, must recover the pool.

The programs of 0.2 are in DEED_PREVIOUS_BIN_DIR. The control damages the object after the upgrade.
"""

from _deployment import read_part, report_findings
from _repair import IS_CONTROL, OperatorDeployment, publish, require, start_previous_node, stop_node

with OperatorDeployment() as deployment:
    node = start_previous_node(deployment, "a")
    require(publish(node, "table", "part", b"data")[0] == 200, "the publish failed")
    stop_node(node)
    if IS_CONTROL:
        stop_node(deployment.start_node("a"))
    body = deployment.send_store_request("GET", "pool/secret")
    deployment.send_store_request("PUT", "pool/secret", bytes([body[0] ^ 1]) + body[1:])
    findings = []
    for _ in range(2):
        messages = [
            f"{command}: {deployment.run_json(command, '--timeout', '3')[1].get('message')}"
            for command in ("repair", "rotate-secret")
        ]
        try:
            node = deployment.start_node("a", "--timeout", "3")
            require(read_part(node, "table", "part") == (200, b"data"), "the part is unreadable")
            break
        except ChildProcessError as error:
            messages.append(f"node: {str(error).strip().splitlines()[-1]}")
    else:
        findings = messages
    report_findings(findings, "the pool was upgraded and repaired")
