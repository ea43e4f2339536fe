#!/usr/bin/env python3
"""DMG2, DMG6, DMG7: a corrupt fence object stops the collector, unseen by fsck and the repair.

A leader is killed, and its successor seals its log. One bit of the log's fence object is then
flipped. With --control, the object stays intact.
"""

import time

from _deployment import report_findings
from _repair import IS_CONTROL, OperatorDeployment, kill_node, publish, require, stop_node

with OperatorDeployment() as deployment:
    leader = deployment.start_node("leader", "--no-gc")
    status, outcome = publish(leader, "table", "first", b"data")
    require(status == 200, "a publish failed")
    time.sleep(2)
    kill_node(leader)
    successor = deployment.start_node("successor", "--no-gc")
    require(publish(successor, "table", "second", b"data")[0] == 200, "the takeover failed")
    stop_node(successor)
    key = "pool/fences/" + outcome["evidence"]["segment_key"].split("/")[1]
    content = bytearray(deployment.send_store_request("GET", key))
    content[-10] ^= 0 if IS_CONTROL else 1
    deployment.send_store_request("PUT", key, bytes(content))
    fsck_exit_code = deployment.run_command("fsck", "--verify-data").returncode
    repair_exit_code = deployment.run_command("repair").returncode
    rounds = [deployment.run_command("gc", "run", "--retention", "0") for _ in range(2)]
report_findings(
    [
        f"fsck exited with {fsck_exit_code} and the repair with {repair_exit_code}, but the "
        f"collector still fails: {rounds[-1].stderr.splitlines()[-1]}"
    ]
    if rounds[-1].returncode != 0
    else [],
    "the collector runs after the repair",
)
