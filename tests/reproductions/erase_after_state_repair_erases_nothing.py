#!/usr/bin/env python3
"""After `deed repair` has rebuilt a lost `gc/state`, `deed gc erase` must still erase removed
parts.

The control runs the same commands, and does not delete `gc/state`.
"""

import os

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, commit, publish, require


def publish_and_drop(node, name):
    content = os.urandom(64).hex().encode()
    require(publish(node, "table", name, content)[0] == 200, "a publish failed")
    require(
        commit(node, [{"type": "drop", "namespace": "table", "prefix": name}])[0] == 200,
        "a drop failed",
    )
    return content


with OperatorDeployment() as deployment:
    node = deployment.start_node("a", "--gc-interval", "1")
    require(publish(node, "table", "kept", b"kept")[0] == 200, "a publish failed")
    content = publish_and_drop(node, "first")
    require(
        deployment.run_json("gc", "erase", "--end-undo", "--max-duration", "60")[0] == 0,
        "the first erasure failed",
    )
    require(not deployment.find_keys_containing(content), "the first erasure left the bytes")

    if not IS_CONTROL:
        deployment.send_store_request("DELETE", "pool/gc/state")
    exit_code, report = deployment.run_json("repair")
    require(exit_code == 0, f"the repair failed: {report}")

    content = publish_and_drop(node, "second")
    exit_code, report = deployment.run_json("gc", "erase", "--end-undo", "--max-duration", "60")
    keys = deployment.find_keys_containing(content)
    print(f"gc erase: exit code {exit_code}: {report}")
    print(f"view ls: {deployment.run_json('view', 'ls', 'table')[1]}")
    report_findings(
        [f"`deed gc erase` exited with 0, but the bytes of a dropped part remain in {keys}"]
        if exit_code == 0 and keys
        else [],
        "the erasure removed the bytes, or reported a failure",
    )
