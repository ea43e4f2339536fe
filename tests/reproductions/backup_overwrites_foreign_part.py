#!/usr/bin/env python3
"""BAK4: a backup overwrites only its own parts, and refuses a namespace with a foreign one.

A client publishes into the destination while the run copies parts. With --control, it does so
before the run.
"""

import os

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    finish_command,
    list_parts,
    put_part,
    put_parts,
    run_main,
)
from _deployment import read_part, report_findings, wait_until

BACKUP_COMMAND = ("backup", "--to", "s3://deed/backup", "--concurrency", "4")


def main():
    with OperatorDeployment("s3") as deployment:
        source_node = deployment.start_node("a")
        put_part(source_node, "t", "first", {"data": b"first"})
        deployment.run_json(*BACKUP_COMMAND)
        put_parts(
            source_node, "t", {f"p{index:03}": {"data": os.urandom(100)} for index in range(100)}
        )
        backup_node = deployment.start_node("b", prefix="backup")

        if IS_CONTROL:
            put_part(backup_node, "t", "p099", {"data": b"foreign"})
        process = deployment.start_command(*BACKUP_COMMAND)
        if not IS_CONTROL:
            wait_until(
                lambda: list_parts(backup_node, ".deed-backup", prefix="staged/"),
                "the first staged part",
            )
            put_part(backup_node, "t", "p099", {"data": b"foreign"})
            check_setup(process.poll() is None, "the run ended before the publish")
        result = finish_command(process)
        print(f"backup: exit code {result.returncode} {result.stderr.strip()}")
        is_lost = read_part(backup_node, "t", "p099") != (200, b"foreign")
        report_findings(
            [
                f"the run exited with {result.returncode}, and replaced the acknowledged part "
                "p099 of "
                "another writer"
            ]
            * is_lost,
            "the foreign part is intact",
        )


run_main(main)
