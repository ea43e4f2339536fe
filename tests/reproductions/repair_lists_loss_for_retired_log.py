#!/usr/bin/env python3
"""DMG6: a repair must rebuild the lost head of a retired log without listing a loss.

A node binds a namespace, and is killed before it logs a record of it. The collector retires its
log and deletes its segments, but the store refuses to delete its registration. With --control, the
store deletes it.
"""

import json

from _deployment import report_findings, wait_until
from _repair import (
    IS_CONTROL,
    OperatorDeployment,
    commit,
    get_log_prefix,
    kill_node,
    publish,
    require,
)

OPTIONS = ["--gc-interval", "0.5", "--gc-retention", "0"]

with OperatorDeployment() as deployment:
    deployment.start_node("actor", *OPTIONS)
    writer = deployment.start_node("writer", "--no-gc", *OPTIONS)
    outcome = publish(writer, "other", "part", b"data")[1]
    log_prefix = get_log_prefix(outcome)
    log_id = log_prefix.split("/")[-2]
    removal = {"type": "remove", "namespace": "other", "name": "part"}
    require(commit(writer, [removal])[0] == 200, "the removal failed")
    (registration_key,) = deployment.list_keys(f"pool/registrations/{log_id}")

    deployment.set_faults([{"key_prefix": log_prefix, "methods": ["PUT"], "error_before_apply": 1}])
    require(publish(writer, "table", "part", b"data", timeout_ms=500)[0] == 504, "no timeout")
    kill_node(writer)
    deployment.set_faults(
        [] if IS_CONTROL else [{"key_prefix": registration_key, "delete_key_error": 1}]
    )

    def is_log_collected():
        keys = deployment.list_keys(log_prefix)
        return "pool/" + outcome["evidence"]["segment_key"] not in keys and not any(
            "checkpoints" in key for key in keys
        )

    wait_until(is_log_collected, "the deletion of the log's segments and checkpoints")
    if IS_CONTROL:
        wait_until(lambda: not deployment.list_keys(registration_key), "the deletion")
    require(deployment.run_command("gc", "pause").returncode == 0, "the pause failed")
    deployment.send_store_request("DELETE", log_prefix + "head")
    exit_code, report = deployment.run_json("repair", "--timeout", "3")
    require("losses" in report, f"the repair gave {report}")

report_findings(
    [f"the repair exits with {exit_code}, and lists {json.dumps(report['losses'])}"]
    if report["losses"] or exit_code != 0
    else [],
    "the repair rebuilds the head, and lists no loss",
)
