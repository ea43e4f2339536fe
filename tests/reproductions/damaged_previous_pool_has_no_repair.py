#!/usr/bin/env python3
"""One control object of a stopped pool of 0.2 is corrupt. An upgrade and `deed repair`, in any
order, must recover it.

The programs of 0.2 are in DEED_PREVIOUS_BIN_DIR, by default
build/previous-release/build/release/bin. The control damages the same objects after the upgrade.
"""

import time

from _deployment import read_part, report_findings
from _repair import IS_CONTROL, OperatorDeployment, publish, require, start_previous_node, stop_node

findings = []
for key_prefix in ("pool/gc/state", "pool/members/"):
    with OperatorDeployment() as deployment:
        node = start_previous_node(deployment, "a", "--gc-interval", "0.5")
        require(publish(node, "table", "part", b"data")[0] == 200, "the publish failed")
        time.sleep(2)
        stop_node(node)
        key = deployment.list_keys(key_prefix)[0]
        if IS_CONTROL:
            stop_node(deployment.start_node("a"))
        body = deployment.send_store_request("GET", key)
        deployment.send_store_request("PUT", key, bytes([body[0] ^ 1]) + body[1:])

        for _ in range(2):
            exit_code, report = deployment.run_json("repair", "--timeout", "3")
            try:
                node = deployment.start_node("a", "--timeout", "3")
                require(
                    read_part(node, "table", "part") == (200, b"data"), "the part is unreadable"
                )
                break
            except ChildProcessError as error:
                node_error = str(error).strip().splitlines()[-1]
        else:
            findings.append(
                f'with a corrupt {key}, the repair gives "{report.get("message")}" and the '
                f'upgrade "{node_error}"'
            )
report_findings(findings, "the pool was upgraded and repaired")
