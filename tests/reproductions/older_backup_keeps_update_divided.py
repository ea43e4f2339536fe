#!/usr/bin/env python3
"""A moved part is in no namespace of a recovered backup.

An update is killed between its switches. The next run is made with the `deed` of 0.3.0
(DEED_FORMAT_3_BIN_DIR) and a --prefix. The control makes that run with this build.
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
        put_part(node, "c", "later", {"data": b"later"})
        program = BIN_DIRECTORY / "deed" if IS_CONTROL else older_program
        result = run_program(deployment, program, [*BACKUP_COMMAND, "--prefix", "c"], "pool")
        is_refused = not IS_CONTROL and "updates need deed 0.4 or later" in result.stderr
        check_setup(result.returncode == 0 or is_refused, f"the next run failed: {result.stderr}")
        commit_pending_transactions(deployment)
        count = sum("moved" in deployment.list_manifest_ids(name, prefix="backup") for name in "ab")
        report_findings(
            [f"the moved part is in {count} namespaces"] * (count != 1),
            "the moved part is in one namespace",
        )


run_main(main)
