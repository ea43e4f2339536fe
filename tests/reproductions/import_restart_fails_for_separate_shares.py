#!/usr/bin/env python3
"""docs/migration.md: after a drop, pass --restart to all shares of an import (MIG1, MIG6).

The two shares of an export are written to a directory each, as docs/migration.md permits. They are
imported, the table is dropped, and they are imported again with --restart. With --control, both
shares write to one directory.
"""

from _backup import IS_CONTROL, OperatorDeployment, list_parts, put_part, run_main
from _backups_helpers import describe_result
from _deployment import report_findings

PART_COUNT = 8


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        for index in range(PART_COUNT):
            put_part(node, "source", f"p{index}", {"data": b"rows"})
        view_id = deployment.run_json("view", "open", "source", "--lease", "600")["view_id"]
        directories = {
            f"{number}/2": deployment.get_path("disk" if IS_CONTROL else f"disk_{number}")
            for number in (1, 2)
        }
        for share, directory in directories.items():
            deployment.run_json("export", "source", directory, "--view", view_id, "--share", share)
        for share, directory in directories.items():
            deployment.run_json("import", "target", directory, "--share", share)
        deployment.run_json("drop", "target")
        findings = []
        for share, directory in directories.items():
            result = deployment.run_command(
                "import", "target", directory, "--share", share, "--restart"
            )
            if result.returncode != 0:
                findings.append(f"share {share} got {describe_result(result)}")
        if (part_count := len(list_parts(node, "target"))) != PART_COUNT:
            findings.append(f"the table has {part_count} of {PART_COUNT} parts")
        report_findings(findings, "the table has all parts again")


run_main(main)
