#!/usr/bin/env python3
"""BAK7, GC8: `deed recover` stops the runs, and an erasure deletes the bytes of a dropped table.

A backup run copies 3,000 new parts when `deed recover` runs on the backup. The table is then
deleted permanently in the recovered pool, and erased. With --control, the run is killed before the
recovery.
"""

import os

from _backup import IS_CONTROL, OperatorDeployment, finish_command, put_part, put_parts, run_main
from _backups_helpers import BACKUP_COMMAND, describe_result, list_names
from _deployment import report_findings, wait_until

ROW_MARKER = b"row of the erased table"


def main():
    with OperatorDeployment("express") as deployment:
        node = deployment.start_node("server")
        put_part(node, "events", "first", {"data": ROW_MARKER})
        deployment.run_json(*BACKUP_COMMAND)
        deployment.start_node("backup-server", prefix="backup")
        deployment.set_faults([{"latency_multiplier": 0.01}])
        files = {f"p{index}": {"data": ROW_MARKER + os.urandom(100)} for index in range(3000)}
        put_parts(node, "events", files)
        deployment.set_faults({})

        def list_staged_names():
            names = list_names(deployment, ".deed-backup", "backup")
            return [name for name in names if name.startswith("staged/")]

        backup = deployment.start_command(*BACKUP_COMMAND, "--concurrency", "16")
        wait_until(list_staged_names, "the first staged copy")
        if IS_CONTROL:
            backup.kill()
            backup.wait()
        deployment.run_json("recover", prefix="backup")
        print(f"the run has {describe_result(finish_command(backup))}")
        deployment.run_json("delete-namespace", "events", "--permanent", prefix="backup")
        deployment.run_json("gc", "erase", "--end-views", "--end-undo", prefix="backup")
        objects = deployment.download_objects("backup/")
        row_count = sum(content.count(ROW_MARKER) for content in objects.values())
        finding = (
            f"after the erasure, the recovered pool stores {row_count} rows of the table, and "
            f".deed-backup has {len(list_staged_names())} staged copies"
        )
        report_findings([finding] * bool(row_count), "the erasure has deleted all rows")


run_main(main)
