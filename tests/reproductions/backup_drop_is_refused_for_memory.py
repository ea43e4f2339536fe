#!/usr/bin/env python3
"""CHANGELOG.md: an update completes whatever the memory of the backup's leaders (BAK1, BAK3, BAK7).

A node with a `memory-limit` of 256 MiB runs on the backup. One update moves a part from table "a"
to table "z", and empties table "t", which has 6,000 parts with manifests of 12 KB. With --control,
that node has the default limit.
"""

import os
import time

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, put_part, run_main
from _backups_helpers import BACKUP_COMMAND, describe_result, list_names, put_empty_parts
from _deployment import report_findings


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        put_part(node, "a", "moved", {"data": b"rows"})
        put_part(node, "t", "first", {"data": b"data"})
        deployment.run_json(*BACKUP_COMMAND)
        options = [] if IS_CONTROL else ["--memory-limit", "256MiB"]
        backup_node = deployment.start_node("backup", *options, prefix="backup")
        for namespace in ("a", "t", "z", ".deed-backup"):  # This only selects their leader.
            put_empty_parts(backup_node, namespace, ["x"])
            commit_mutations(backup_node, {"type": "remove", "namespace": namespace, "name": "x"})
        for start_index in range(0, 6000, 200):
            names = [f"part_{index}" for index in range(start_index, start_index + 200)]
            put_empty_parts(node, "t", names, attributes={"statistics": os.urandom(6000).hex()})
        deployment.run_json(*BACKUP_COMMAND)
        time.sleep(5)  # The node flushes the catalog.
        deployment.run_json("drop", "t")
        deployment.run_json("rename", "a", "moved", "moved", "--to-namespace", "z")
        findings = []
        for description, arguments, prefix in (
            ("the update", BACKUP_COMMAND, "pool"),
            ("the recovery", ["recover"], "backup"),
        ):
            result = deployment.run_command(*arguments, prefix=prefix)
            if result.returncode != 0:
                findings.append(f"{description} got {describe_result(result)}")
        tables = [name for name in "az" if "moved" in list_names(deployment, name, "backup")]
        if len(tables) != 1:
            findings.insert(0, f"the backup has the moved part in the tables {tables}")
        report_findings(findings, "the update and the recovery have completed")


run_main(main)
