#!/usr/bin/env python3
"""DMG2, DMG7: a takeover erases the evidence of a lost log end, and the repair then lists no loss.

A log with two tables is sealed, and `first` gets a later term that has no checkpoint yet. The log's
last segment and its seals are lost, which fsck reports. A write to `second` then seals the log
again. The control omits that write.
"""

import time

from _deployment import report_findings
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    get_log_prefix,
    kill_node,
    list_parts,
    list_segments,
    publish,
    require,
)


def publish_part(node, namespace, name):
    status, outcome = publish(node, namespace, name, b"data")
    require(status == 200, f"the publish of {name} returned {outcome}")
    return outcome


with OperatorDeployment() as deployment:
    leader = deployment.start_node("leader", "--no-gc")
    for table in ("first", "second"):
        publish_part(leader, table, "early")
    time.sleep(4)  # The leader writes a checkpoint.
    outcome = publish_part(leader, "first", "last")
    kill_node(leader)
    successor = deployment.start_node("successor", "--no-gc")
    checkpoint_prefix = get_log_prefix(publish_part(successor, "other", "part")) + "checkpoints/"
    deployment.set_faults({"key_prefix": checkpoint_prefix, "error_before_apply": 1})
    publish_part(successor, "first", "later")
    kill_node(successor)
    deployment.set_faults({})
    for key in list_segments(deployment, get_log_prefix(outcome)):
        if key >= "pool/" + outcome["evidence"]["segment_key"]:
            deployment.send_store_request("DELETE", key)
    require(deployment.run_json("fsck")[0] == 1, "fsck does not report the lost end")
    if not IS_CONTROL:
        node = deployment.start_node("third", "--no-gc")
        print("the write to `second` got", publish(node, "second", "later", b"data")[0])
        kill_node(node)
    exit_code, report = deployment.run_json("repair", "--timeout", "2")
    names = (
        list_parts(deployment.start_node("reader", "--no-gc"), "first") if exit_code == 0 else {}
    )

report_findings(
    [f"the repair exited with 0 and the losses {report['losses']}, but `first` has {sorted(names)}"]
    if exit_code == 0 and names is not None and "last" not in names
    else [],
    f"the repair exited with {exit_code}, and lists {report.get('losses')}",
)
