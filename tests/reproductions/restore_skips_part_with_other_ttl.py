#!/usr/bin/env python3
"""VIEW4, VIEW5, TTL6: a restore gives the state before an operation, or fails if the target has
other parts. Here the operation has replaced a part without a TTL by the same files with a TTL.

With --control, the replacement also has another attribute.
"""

import time

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, run_main, stage_files
from _backups_helpers import describe_result, list_names
from _deployment import report_findings

TTL_S = 6


def put_rows(node, **fields):
    upload_id = stage_files(node, "t", {"data": b"rows"})
    put = {"type": "put", "namespace": "t", "name": "part", "upload_id": upload_id}
    return commit_mutations(node, put | fields)


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        put_rows(node)
        fields = {"attributes": {"key": "value"}} if IS_CONTROL else {}
        replacement = put_rows(node, overwrite=True, ttl_ms=TTL_S * 1000, **fields)
        result = deployment.run_command(
            "restore", "t", "--before", replacement["operation_id"], "--to", "t"
        )
        print(describe_result(result), result.stdout)
        time.sleep(TTL_S + 5)
        is_lost = result.returncode == 0 and "part" not in list_names(deployment, "t")
        finding = "the restore of a part without a TTL exited with 0, and the part then expired"
        report_findings([finding] * is_lost, "the restore has failed, or the part remains")


run_main(main)
