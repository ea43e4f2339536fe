#!/usr/bin/env python3
"""VIEW8: the retry of a restore brings back no merged part. Here `POST NS/restores` has `restart`
and no Idempotency-Key, and is sent again after a merge, as by a client that has lost the reply.

With --control, both requests have the same key.
"""

import json

from _backup import IS_CONTROL, OperatorDeployment, check_setup, commit_mutations, run_main
from _backups_helpers import list_names, merge_parts, put_empty_parts
from _deployment import generate_operation_id, report_findings, send_request


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        put_empty_parts(node, "t", ["p1", "p2", "p3"])
        drop_id = commit_mutations(node, {"type": "drop", "namespace": "t"})["operation_id"]
        fields = {"to_namespace": "t", "before": drop_id, "keep_existing": True, "restart": True}
        headers = {"Idempotency-Key": generate_operation_id()} if IS_CONTROL else {}
        request = (node["url"], "POST", "/v1/namespaces/t/restores", json.dumps(fields), headers)
        status, body = send_request(*request)
        if status == 400 and not IS_CONTROL:
            report_findings([], f"a restart without a key is rejected: {body}")
        check_setup(status == 200, f"the first request got {status}: {body}")
        merge_parts(node, "t", "merged", "p1", "p2")
        status, _ = send_request(*request)
        names = list_names(deployment, "t")
        summary = f"the retry got {status}, and the table has {names}"
        report_findings([summary] * ("p1" in names), summary)


run_main(main)
