#!/usr/bin/env python3
"""docs/views.md: the repetition of an interrupted undo binds the names that it has not processed.

The undo of a drop is killed after its first transaction. The store loses the one blob of the first
part, and `deed repair --discard-lost` removes that part, also from the undo. The repetition of the
undo must bind all other parts (VIEW3, VIEW6, DMG2). With --control, the blob is not lost.
"""

import os
import time

from _backup import IS_CONTROL, OperatorDeployment, check_setup, list_parts, put_part, run_main
from _backups_helpers import describe_result, put_empty_parts
from _deployment import report_findings

PART_COUNT = 5000


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("server")
        put_part(node, "t", "all_00000", {"data": os.urandom(4 << 20)})
        names = [f"all_{index:05}" for index in range(1, PART_COUNT)]
        put_empty_parts(node, "t", names)
        operation_id = deployment.run_json("drop", "t")["operation_id"]
        undo = ("restore", "t", "--before", operation_id, "--to", "t", "--keep-existing")
        process = deployment.start_command(*undo)
        while process.poll() is None:
            if list_parts(node, "t", prefix=names[0]):
                process.kill()
            time.sleep(0.01)
        time.sleep(2)
        check_setup(0 < len(list_parts(node, "t")) < PART_COUNT, "the undo was not interrupted")
        blob_keys = deployment.list_keys("pool/blobs/")
        check_setup(len(blob_keys) == 1, f"the pool has the blobs {blob_keys}")
        if not IS_CONTROL:
            deployment.send_store_request("DELETE", blob_keys[0])
        report = deployment.run_json("repair", "--discard-lost")
        lost_names = {loss["part"] for loss in report["losses"]}
        check_setup(lost_names <= {"all_00000"}, f"the repair lists {lost_names}")
        result = deployment.run_command(*undo)
        absent_names = sorted(set(names) - {part["name"] for part in list_parts(node, "t")})
        finding = (
            f"the repair lists only {sorted(lost_names)}, the repeated undo got "
            f"{describe_result(result)}, and the table lacks {absent_names[:5]}"
        )
        report_findings(
            [finding] * (result.returncode == 0 and bool(absent_names)),
            f"{describe_result(result)}, and {len(absent_names)} intact parts are absent",
        )


run_main(main)
