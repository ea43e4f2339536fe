#!/usr/bin/env python3
"""CHANGELOG.md: an update completes whatever the memory of the backup's leaders (BAK1, BAK3, BAK7).

A node with a `memory-limit` of 256 MiB runs on the backup. One update moves a part from table "a"
to table "t", and adds 9,000 parts with manifests of 3 KB to "t". With --control, that node has the
default limit.

With --scattered, the update instead removes 1,000 scattered parts of the 20,000 in "t".
"""

import os
import sys
import time

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    commit_mutations,
    put_part,
    run_main,
)
from _backups_helpers import (
    BACKUP_COMMAND,
    describe_result,
    list_names,
    put_empty_parts,
)
from _deployment import report_findings


def fill_table(node, part_count, attribute_bytes):
    for start_index in range(0, part_count, 100):
        names = [f"part_{index}" for index in range(start_index, start_index + 100)]
        attributes = {"statistics": os.urandom(attribute_bytes // 2).hex()}
        put_empty_parts(node, "t", names, attributes=attributes)


def start_backup_node(deployment):
    options = [] if IS_CONTROL else ["--memory-limit", "256MiB"]
    backup_node = deployment.start_node("backup", *options, prefix="backup")
    for namespace in ("a", "t", ".deed-backup"):  # This only selects their leader.
        put_empty_parts(backup_node, namespace, ["x"])
        commit_mutations(backup_node, {"type": "remove", "namespace": namespace, "name": "x"})


def prepare_move(deployment, node):
    start_backup_node(deployment)
    put_empty_parts(node, "a", [f"small_{index}" for index in range(1500)])
    fill_table(node, 9000, 3000)


def prepare_removals(deployment, node):
    fill_table(node, 20000, 3000)
    deployment.run_json(*BACKUP_COMMAND)
    start_backup_node(deployment)
    time.sleep(10)  # It flushes the catalog.
    for index in range(0, 20000, 20):
        commit_mutations(node, {"type": "remove", "namespace": "t", "name": f"part_{index}"})


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        put_part(node, "a", "moved", {"data": b"rows"})
        put_part(node, "t", "first", {"data": b"data"})
        deployment.run_json(*BACKUP_COMMAND)
        (prepare_removals if "--scattered" in sys.argv else prepare_move)(deployment, node)
        deployment.run_json("rename", "a", "moved", "moved", "--to-namespace", "t")
        findings = []
        for try_number in (1, 2):
            result = deployment.run_command(*BACKUP_COMMAND)
            if result.returncode != 0:
                findings.append(f"run {try_number} got {describe_result(result)}")
        result = deployment.run_command("recover", prefix="backup")
        if result.returncode != 0:
            findings.append(f"the recovery got {describe_result(result)}")
        tables = [name for name in "at" if "moved" in list_names(deployment, name, "backup")]
        if len(tables) != 1:
            findings.insert(0, f"the backup has the moved part in the tables {tables}")
        report_findings(findings, "the update and the recovery have completed")


run_main(main)
