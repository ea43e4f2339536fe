#!/usr/bin/env python3
"""MIG4: the first part that fails ends an export. It must do so in bounded time, and say why.

The blob of the first part is lost. With --control, no object is deleted.
"""

import os
import subprocess
import time

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    finish_command,
    put_part,
    put_parts,
    run_main,
)
from _deployment import report_findings

PART_COUNT = 4000
TIMEOUT_S = 120


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        put_part(node, "t", "a", {"data": os.urandom(3 << 20)})
        put_parts(node, "t", {f"p{index:04}": {"data": b"1"} for index in range(PART_COUNT)})
        blob_keys = deployment.list_keys("pool/blobs/")
        check_setup(len(blob_keys) == 1, f"the pool has the blobs {blob_keys}")
        if not IS_CONTROL:
            deployment.send_store_request("DELETE", blob_keys[0])

        start_time = time.monotonic()
        process = deployment.start_command(
            "export", "t", deployment.get_path("export"), "--concurrency", "2"
        )
        try:
            result = finish_command(process, TIMEOUT_S)
        except subprocess.TimeoutExpired:
            process.kill()
            stderr = finish_command(process).stderr
            written_count = len(list(deployment.get_path("export").glob("p*")))
            report_findings(
                [
                    f"the export still ran after {TIMEOUT_S} s, with {written_count} of "
                    f"{PART_COUNT + 1} parts "
                    f"written and the standard error {stderr!r}"
                ],
                "",
            )
        report_findings(
            [],
            f"the export exited with {result.returncode} after "
            f"{time.monotonic() - start_time:.1f} s",
        )


run_main(main)
