#!/usr/bin/env python3
"""SEQ3: the parts of one table keep their order in a copy.

A restore with `restart` into a table with parts is abandoned after its first request. A second one
completes it from a later state of the same source. With --control, the target starts empty.
"""

import json

from _backup import IS_CONTROL, OperatorDeployment, check_setup, list_parts, run_main
from _backups_helpers import describe_result, open_view, put_empty_parts
from _deployment import generate_operation_id, report_findings
from _shards import Connection


def list_sequences(node, namespace):
    return {part["name"]: part["sequence"] for part in list_parts(node, namespace)}


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("server")
        put_empty_parts(node, "source", [f"p{index:04}" for index in reversed(range(1100))])
        expected = list_sequences(node, "source")
        if not IS_CONTROL:
            put_empty_parts(node, "target", ["own1", "own2", "own3"])
        revision = open_view(deployment, "source")
        body = {"to_namespace": "target", "revision": revision}
        body |= {"keep_existing": True, "restart": True}
        headers = {"Idempotency-Key": generate_operation_id()}
        for _ in range(20):
            status, reply = Connection(node).send_json(
                "POST", "/v1/namespaces/source/restores", json.dumps(body), headers, timeout_ms=1200
            )
            if status == 200:
                break
        check_setup(reply.get("truncated"), f"the first request must be truncated: {reply}")
        put_empty_parts(node, "source", ["later"])
        options = ("--revision", open_view(deployment, "source"), "--keep-existing", "--restart")
        result = deployment.run_command("restore", "source", "--to", "target", *options)
        actual = list_sequences(node, "target")
        offsets = {actual[name] - expected[name] for name in expected.keys() & actual.keys()}
    summary = f"the restore has {describe_result(result)}, and the parts have the offsets {offsets}"
    report_findings([summary] * (len(offsets) > 1), summary)


run_main(main)
