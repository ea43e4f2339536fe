#!/usr/bin/env python3
"""SEQ3, MIG1: an import of a table's own export keeps the sequences of its parts.

The table is exported and dropped. Its undo with `restart` is abandoned after the first request, and
the operator imports the export instead. With --control, the undo has no `restart`.
"""

import json

from _backup import IS_CONTROL, OperatorDeployment, check_setup, list_parts, run_main
from _backups_helpers import describe_result, put_empty_parts
from _deployment import generate_operation_id, report_findings
from _shards import Connection


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("server")
        put_empty_parts(node, "events", [f"p{index:04}" for index in reversed(range(1100))])
        expected = {part["name"]: part["sequence"] for part in list_parts(node, "events")}
        deployment.run_json("export", "events", deployment.get_path("export"))
        drop_id = deployment.run_json("drop", "events")["operation_id"]
        body = {"to_namespace": "events", "before": drop_id, "restart": not IS_CONTROL}
        headers = {"Idempotency-Key": generate_operation_id()}
        for _ in range(20):
            status, reply = Connection(node).send_json(
                "POST", "/v1/namespaces/events/restores", json.dumps(body), headers, timeout_ms=1000
            )
            if status == 200:
                break
        check_setup(reply.get("truncated"), f"the first request must be truncated: {reply}")
        command = ("import", "events", deployment.get_path("export"), "--first-import")
        result = deployment.run_command(*command, "--timeout", 15)
        offsets = {part["sequence"] - expected[part["name"]] for part in list_parts(node, "events")}
    summary = f"the import has {describe_result(result)}, and the parts have the offsets {offsets}"
    report_findings([summary] * (offsets != {0} or result.returncode != 0), summary)


run_main(main)
