#!/usr/bin/env python3
"""The recovery of docs/backup.md empties a table of a complete backup.

An update with over 10,000 changes in one namespace is killed between its switches. The next run is
made with the `deed` of 0.3.0 (DEED_FORMAT_3_BIN_DIR) and succeeds. It drops the assembled state,
but leaves the stored transaction, which drops the table and snapshots that empty namespace.

The control makes the second run with this build.
"""

from _backup import IS_CONTROL, OperatorDeployment, check_setup, put_part, run_main
from _deployment import BIN_DIRECTORY, report_findings
from _interrupted_backup import (
    BACKUP_COMMAND,
    commit_pending_transactions,
    create_interrupted_backup,
    find_older_program,
    run_program,
)


def main():
    older_program = find_older_program()
    with OperatorDeployment("s3") as deployment:
        node = create_interrupted_backup(deployment)

        put_part(node, "b", "later", {"data": b"later"})
        program = BIN_DIRECTORY / "deed" if IS_CONTROL else older_program
        result = run_program(deployment, program, BACKUP_COMMAND, "pool")
        print(f"the next run exits with {result.returncode}: {result.stderr.strip()}")
        if result.returncode != 0:
            check_setup(not IS_CONTROL, "the next run failed")
            report_findings([], "the run of 0.3.0 was refused")
        expected = deployment.list_manifest_ids("b")
        check_setup(
            deployment.list_manifest_ids("b", prefix="backup") == expected,
            "the successful run left an incomplete backup",
        )
        commit_pending_transactions(deployment)
        deployment.run_json("fsck", "--verify-data", prefix="backup")
        actual = deployment.list_manifest_ids("b", prefix="backup")
        report_findings(
            [f"the recovery changed the table from {list(expected)} to {list(actual)}"]
            * (actual != expected),
            "the recovery keeps the complete backup",
        )


run_main(main)
