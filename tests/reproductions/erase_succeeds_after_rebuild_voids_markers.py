#!/usr/bin/env python3
"""`deed gc erase --retention` waits for its retention period while `deed fsck --rebuild-index`
replaces the index.

The control pauses and resumes the collector at the same time, and runs `deed fsck` without the
rebuild.
"""

import os
import time

from _deployment import report_findings, wait_until
from _repair import IS_CONTROL, OperatorDeployment, collect_json, commit, publish, require

with OperatorDeployment() as deployment:
    node = deployment.start_node("a")
    content = os.urandom(64).hex().encode()
    require(publish(node, "table", "kept", b"kept")[0] == 200, "a publish failed")
    require(publish(node, "table", "removed", content)[0] == 200, "a publish failed")
    require(
        commit(node, [{"type": "remove", "namespace": "table", "name": "removed"}])[0] == 200,
        "the removal failed",
    )
    node["process"].terminate()
    node["process"].wait()
    node = deployment.start_node("a", "--gc-interval", "1", "--no-gc")

    erasure = deployment.start_command("gc", "erase", "--retention", "20", "--json")
    wait_until(lambda: deployment.get_committed_round() > 0, "the first round")
    last_round = None
    while last_round != (last_round := deployment.get_committed_round()):
        time.sleep(4)
    require(erasure.poll() is None, "the erasure ended before its retention period")
    for command in (
        ("gc", "pause"),
        ("fsck",) if IS_CONTROL else ("fsck", "--rebuild-index"),
        ("gc", "resume"),
    ):
        require(deployment.run_json(*command)[0] == 0, f"{command} failed")
    exit_code, report = collect_json(erasure)
    print(f"gc erase: exit code {exit_code}: {report}")
    keys = deployment.find_keys_containing(content)
    report_findings(
        [f"`deed gc erase` exited with 0, but the bytes of a removed part remain in {keys}"]
        if exit_code == 0 and keys
        else [],
        "the erasure removed the bytes, or reported a failure",
    )
