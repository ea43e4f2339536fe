#!/usr/bin/env python3
"""SEQ3, NS8: the undo of a drop into the new name of its table keeps the sequences.

Two partitions are dropped, and the table is renamed. Between two requests of the first undo with
`restart`, the second one runs. With --control, the table is not renamed.
"""

import json

from _backup import IS_CONTROL, OperatorDeployment, check_setup, list_parts, run_main
from _backups_helpers import put_empty_parts
from _deployment import generate_operation_id, report_findings
from _shards import Connection

TARGET = "events" if IS_CONTROL else "renamed"


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("server")
        put_empty_parts(
            node, "events", ["q1", *(f"p{index:04}" for index in range(1100)), "newest"]
        )
        drop_ids = {
            prefix: deployment.run_json("drop", "events", "--prefix", prefix)["operation_id"]
            for prefix in "pq"
        }
        if not IS_CONTROL:
            deployment.run_json("rename-namespace", "events", TARGET)
        body = {"to_namespace": TARGET, "before": drop_ids["p"], "prefix": "p"}
        body |= {"keep_existing": True, "restart": True}
        headers = {"Idempotency-Key": generate_operation_id()}
        for _ in range(20):
            status, reply = Connection(node).send_json(
                "POST", "/v1/namespaces/events/restores", json.dumps(body), headers, timeout_ms=1000
            )
            if status == 200:
                break
        check_setup(reply.get("truncated"), f"the first request must be truncated: {reply}")
        options = ("--to", TARGET, "--prefix", "q", "--keep-existing", "--restart")
        deployment.run_json("restore", "events", "--before", drop_ids["q"], *options)
        sequence = list_parts(node, TARGET, prefix="q")[0]["sequence"]
    summary = f"q1 had the sequence 1, and has {sequence} after the undo"
    report_findings([summary] * (sequence != 1), summary)


run_main(main)
