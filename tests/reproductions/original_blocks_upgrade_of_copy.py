#!/usr/bin/env python3
"""A stopped pool of 0.2 is copied to rehearse the upgrade, and its node is restarted. The copy must
open.

The programs of 0.2 are in DEED_PREVIOUS_BIN_DIR, by default
build/previous-release/build/release/bin. The control does not restart the node of the original.
"""

from _deployment import read_part, report_findings
from _repair import IS_CONTROL, OperatorDeployment, publish, require, start_previous_node, stop_node

with OperatorDeployment() as deployment:
    node = start_previous_node(deployment, "a")
    require(publish(node, "table", "part", b"data")[0] == 200, "the publish failed")
    stop_node(node)
    for key, body in deployment.download_objects("pool/").items():
        deployment.send_store_request("PUT", "copy/" + key.removeprefix("pool/"), body)
    if not IS_CONTROL:
        start_previous_node(deployment, "a", peer_address=node["peer_address"])
    findings = []
    try:
        require(
            read_part(deployment.start_node("rehearsal", prefix="copy"), "table", "part")
            == (200, b"data"),
            "the part is unreadable in the copy",
        )
    except ChildProcessError as error:
        findings.append(f"the copy does not open: {str(error).strip().splitlines()[-1]}")
    report_findings(findings, "the copy was upgraded")
