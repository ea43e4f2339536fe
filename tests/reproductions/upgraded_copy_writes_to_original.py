#!/usr/bin/env python3
"""A stopped pool of 0.2 is copied, and the copy is upgraded. Then the original's node restarts with
0.2. A drop in the copy must not affect the original.

The programs of 0.2 are in DEED_PREVIOUS_BIN_DIR, by default
build/previous-release/build/release/bin. The control restarts the original's node at another peer
address.
"""

from _deployment import read_part, report_findings
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    commit,
    list_parts,
    publish,
    require,
    start_previous_node,
    stop_node,
)

with OperatorDeployment() as deployment:
    original = start_previous_node(deployment, "a")
    require(publish(original, "table", "copied", b"data")[0] == 200, "the publish failed")
    stop_node(original)
    for key, body in deployment.download_objects("pool/").items():
        deployment.send_store_request("PUT", "copy/" + key.removeprefix("pool/"), body)
    copy = deployment.start_node("rehearsal", prefix="copy")
    original = start_previous_node(
        deployment, "a", peer_address="127.0.0.1:0" if IS_CONTROL else original["peer_address"]
    )
    require(
        publish(original, "table", "later", b"data")[0] == 200, "the publish to the original failed"
    )

    findings = []
    if "later" in (list_parts(copy, "table") or []):
        findings.append("the copy lists a part that only the original has")
    status, outcome = commit(copy, [{"type": "drop", "namespace": "table"}])
    print(f"drop in the copy: {status} {outcome}")
    if lost_names := [
        name for name in ("copied", "later") if read_part(original, "table", name) != (200, b"data")
    ]:
        findings.append(f"a drop in the copy removed {lost_names} from the original")
    report_findings(findings, "the copy did not affect the original")
