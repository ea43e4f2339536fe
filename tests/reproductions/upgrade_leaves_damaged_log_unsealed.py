#!/usr/bin/env python3
"""A paused node of 0.2 must commit nothing after the upgrade, also if one object is damaged.

The programs of 0.2 are in DEED_PREVIOUS_BIN_DIR. The control damages nothing.
"""

import re
import signal

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, publish, require, start_previous_node

findings = []
for description, pattern in (
    ("corrupt head", r"pool/logs/\w+/head"),
    ("corrupt last segment", r"pool/logs/\w+/\d+"),
    ("missing member shard", r"pool/members/.*"),
):
    with OperatorDeployment() as deployment:
        old_node = start_previous_node(deployment, "a")
        for index in range(3):
            require(publish(old_node, "table", f"p{index}", b"data")[0] == 200, "a publish failed")
        old_node["process"].send_signal(signal.SIGSTOP)
        key = [key for key in deployment.list_keys("pool/") if re.fullmatch(pattern, key)][-1]
        body = bytearray(deployment.send_store_request("GET", key))
        body[-40] ^= 1  # In the metadata, before the trailer.
        if not IS_CONTROL and description.startswith("missing"):
            deployment.send_store_request("DELETE", key)
        elif not IS_CONTROL:
            deployment.send_store_request("PUT", key, bytes(body))
        try:
            deployment.start_node("b", "--timeout", "10")
        except ChildProcessError:
            print(f"{description}: the upgrade was refused")
            continue
        old_node["process"].send_signal(signal.SIGCONT)
        if publish(old_node, "table", "late", b"data", timeout_ms=3000)[0] == 200:
            findings.append(f"with a {description}, the node of 0.2 commits after the upgrade")
report_findings(findings, "the node of 0.2 committed nothing after an upgrade")
