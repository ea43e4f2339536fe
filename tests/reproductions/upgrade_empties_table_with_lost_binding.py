#!/usr/bin/env python3
"""One binding of a stopped pool of 0.2 is missing. After the upgrade, its table must be `corrupt`
or readable, and a repair must restore the part or report its loss.

The programs of 0.2 are in DEED_PREVIOUS_BIN_DIR. The control deletes the binding after the upgrade.
"""

import time

from _deployment import read_part, report_findings
from _repair import IS_CONTROL, OperatorDeployment, publish, require, start_previous_node, stop_node

BINDING_KEY = f"pool/namespaces/{b'table'.hex()}.ns"

with OperatorDeployment() as deployment:
    node = start_previous_node(deployment, "a")
    require(publish(node, "table", "part", b"data")[0] == 200, "the publish failed")
    stop_node(node)
    if IS_CONTROL:
        stop_node(deployment.start_node("a"))
    deployment.send_store_request("DELETE", BINDING_KEY)

    findings = []
    node = deployment.start_node("a", "--gc-interval", "0.5")
    if read_part(node, "table", "part")[0] == 404:
        findings.append("the acknowledged part is not_found after the upgrade")
    deadline = time.monotonic() + 10
    while not deployment.list_keys(BINDING_KEY) and time.monotonic() < deadline:
        time.sleep(0.1)
    print(f"the node has bound the table again: {bool(deployment.list_keys(BINDING_KEY))}")
    time.sleep(2)  # For its checkpoint.
    stop_node(node)

    repair_code, report = deployment.run_json("repair")
    fsck_code = deployment.run_json("fsck")[0]
    status = read_part(deployment.start_node("a"), "table", "part")[0]
    print(report)
    if repair_code == 0 and status != 200:
        findings.append(
            f"the repair exits with 0 and lists {len(report['losses'])} losses, fsck exits with "
            f"{fsck_code}, and the part gets {status}"
        )
    report_findings(findings, "no answer was false")
