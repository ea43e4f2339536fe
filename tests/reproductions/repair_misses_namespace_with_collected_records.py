#!/usr/bin/env python3
"""DMG2: a repair must list both namespaces of a rename of which one side is lost, also after the
collector has deleted the records of the other side.

The leader of the target is killed, and a store fault delays its takeover while the collector runs.
The control loses the segment of an unrelated publish, and expects that only the target is listed.
"""

import time

from _deployment import report_findings, wait_until
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    commit,
    get_log_prefix,
    kill_node,
    list_segments,
    publish,
    require,
)

OPTIONS = ["--gc-interval", "0.5", "--gc-retention", "0"]
RENAME = {
    "type": "rename",
    "namespace": "source",
    "name": "part",
    "to_namespace": "target",
    "to_name": "part",
}

with OperatorDeployment() as deployment:
    nodes = {
        "source": deployment.start_node("source", *OPTIONS),
        "target": deployment.start_node("target", "--no-gc", *OPTIONS),
    }
    log_prefixes = {}
    for name, node in nodes.items():
        status, outcome = publish(node, name, "part" if name == "source" else "other", b"data")
        require(status == 200, "a publish failed")
        log_prefixes[name] = get_log_prefix(outcome)
    require(deployment.run_command("gc", "pause").returncode == 0, "the pause failed")
    time.sleep(4)  # Both leaders write their last checkpoints.

    def record_segments(send_request):
        earlier_keys = {name: list_segments(deployment, log_prefixes[name]) for name in nodes}
        require(send_request()[0] == 200, "an operation failed")
        time.sleep(0.5)
        return {
            name: list_segments(deployment, log_prefixes[name]) - earlier_keys[name]
            for name in nodes
        }

    rename_keys = record_segments(lambda: commit(nodes["source"], [RENAME]))
    publish_keys = record_segments(lambda: publish(nodes["target"], "target", "lost", b"data"))
    require(publish(nodes["target"], "target", "later", b"data")[0] == 200, "a publish failed")
    deployment.set_faults(
        [{"key_prefix": "pool/namespaces/", "methods": ["PUT"], "error_before_apply": 1}]
    )
    kill_node(nodes["target"])
    require(deployment.run_command("gc", "resume").returncode == 0, "the resumption failed")
    wait_until(
        lambda: not rename_keys["source"] & list_segments(deployment, log_prefixes["source"]),
        "the deletion of the source's records",
    )
    kill_node(nodes["source"])
    deployment.set_faults([])
    for key in (publish_keys if IS_CONTROL else rename_keys)["target"]:
        deployment.send_store_request("DELETE", key)
    exit_code, report = deployment.run_json(
        "repair", "--discard-lost", "--divide-transactions", "--timeout", "3"
    )
    require(exit_code == 0 and report["losses"], f"the repair gave {report}")

listed_names = sorted({loss["namespace"] for loss in report["losses"]})
expected_names = ["target"] if IS_CONTROL else ["source", "target"]
report_findings(
    [f"the repair lists {listed_names}, not {expected_names}"]
    if listed_names != expected_names
    else [],
    f"the repair lists {listed_names}",
)
