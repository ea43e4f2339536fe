#!/usr/bin/env python3
"""The object under `unloaded/` that lists a dropped, idle table is corrupt. `deed gc erase` must
not miss the table, neither before nor after `deed repair`.

The control leaves the object intact.
"""

import os

from _deployment import report_findings, wait_until
from _repair import IS_CONTROL, OperatorDeployment, commit, is_unloaded, publish, require

with OperatorDeployment() as deployment:
    # The short retention period makes the table idle after 11 s.
    node = deployment.start_node("a", "--gc-interval", "1", "--gc-retention", "1")
    content = os.urandom(64).hex().encode()
    require(publish(node, "table", "part", content)[0] == 200, "the publish failed")
    require(commit(node, [{"type": "drop", "namespace": "table"}])[0] == 200, "the drop failed")
    wait_until(lambda: is_unloaded(deployment, "table"), "the table to be unloaded")
    [(key, body)] = deployment.download_objects("pool/unloaded/").items()
    if not IS_CONTROL:
        deployment.send_store_request("PUT", key, bytes([body[0] ^ 1]) + body[1:])

    findings = []
    for phase in ("before the repair", "after a successful repair"):
        exit_code, report = deployment.run_json("gc", "erase", "--end-undo", "--max-duration", "30")
        print(f"gc erase: exit code {exit_code}: {report}")
        if exit_code == 0 and (keys := deployment.find_keys_containing(content)):
            findings.append(
                f"{phase}, `deed gc erase` exited with 0, but the dropped bytes remain in {keys}"
            )
        exit_code, report = deployment.run_json("repair")
        print(f"repair: exit code {exit_code}: {report['actions']}")
        require(exit_code == 0, f"the repair failed: {report}")
    report_findings(findings, "the erasure removed the bytes, or reported a failure")
