#!/usr/bin/env python3
"""GC8: `deed gc erase` must not exit with 0 while the store has the chunks of a part that was
removed before it.

A transaction with a staged upload is answered `unresolved` during a short store fault, and the
client learns `committed` with GET operations/{id}. The part is removed and erased. The option only
shortens the rounds. With --control, the store has no fault.
"""

import sys

from _collector import (
    call_node,
    commit_transaction,
    exit_with_setup_error,
    find_keys_with_text,
    get_namespace_path,
    put_part,
    require_success,
    send_transaction,
    set_store_faults,
    stage_upload,
)
from _deployment import Deployment, report_findings, wait_until

MARKER = b"erased-file-content."


def main():
    with Deployment() as deployment:
        node = deployment.start_node("server-0", "--gc-interval", "2")
        put_part(node, "customers", "other", {"data": b"other"})
        upload_id = stage_upload(node, "customers", {"data": MARKER * 100_000})
        wait_until(lambda: find_keys_with_text(deployment, MARKER), "the upload of the chunk")
        if "--control" not in sys.argv:
            set_store_faults(
                deployment,
                [{"key_prefix": "pool/logs/", "methods": ["PUT"], "error_before_apply": 1}],
            )
        status, outcome = send_transaction(
            node,
            {"type": "put", "namespace": "customers", "name": "part_0", "upload_id": upload_id},
            timeout_ms=1000,
        )
        set_store_faults(deployment, [])
        if status != (200 if "--control" in sys.argv else 504):
            exit_with_setup_error(f"the transaction got status {status}: {outcome}")
        require_success(
            call_node(
                node,
                "GET",
                f"{get_namespace_path('customers')}/operations/{outcome['operation_id']}",
            ),
            "wait for the operation",
        )
        commit_transaction(node, {"type": "remove", "namespace": "customers", "name": "part_0"})

        result = deployment.run_command("gc", "erase", "--max-duration", "60")
        print(f"deed gc erase exited with {result.returncode}: {result.stderr.strip()}")
        remaining_keys = find_keys_with_text(deployment, MARKER) if result.returncode == 0 else []
    report_findings(
        [f"deed gc erase exited with 0, but the removed file is stored in {remaining_keys}"]
        if remaining_keys
        else [],
        "deed gc erase erased the removed file or reported an error",
    )


if __name__ == "__main__":
    main()
