#!/usr/bin/env python3
"""BAK1: the recovered pool has the source's namespaces.

A table without properties gets 16,000 parts,
whose snapshot exceeds the `--memory-limit 256MiB` of the backup's node. The source then drops the
table's parts, and does not delete it. With --control, the limit is 2 GiB.
"""

import os

from _backup import IS_CONTROL, OperatorDeployment, run_main
from _backups_helpers import BACKUP_COMMAND, get_led_namespaces, send_transaction
from _deployment import report_findings, wait_until
from _leads_helpers import commit_mutations, create_mutation, create_put, fill_table


def count_views(deployment):
    return len(deployment.run_json("view", "ls", "table", prefix="backup")["views"])


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("source")
        commit_mutations(node, create_put("table", "first"))
        deployment.run_json(*BACKUP_COMMAND)
        options = ("--memory-limit", "2GiB" if IS_CONTROL else "256MiB", "--gc-interval", "2")
        backup_node = deployment.start_node("backup", *options, prefix="backup")
        deployment.run_json(*BACKUP_COMMAND)
        wait_until(lambda: "table" in get_led_namespaces(backup_node), "the takeover", 100)
        for index in range(16):
            attributes = {"columns": os.urandom(1000).hex()}
            fill_table(node, "table", 1000, f"part_{index}_", attributes=attributes)
        deployment.run_json(*BACKUP_COMMAND)
        view_count = count_views(deployment)
        deployment.run_json(*BACKUP_COMMAND)
        findings = ["a run without a change in the source has changed the table"] * (
            count_views(deployment) != view_count
        )
        commit_mutations(node, create_mutation("drop", "table"))
        deployment.run_json(*BACKUP_COMMAND)
        deployment.run_json("recover", prefix="backup")
        commit_mutations(node, create_put("table", "new"))
        outcome = send_transaction(backup_node, create_put("table", "new"))
        if outcome.get("outcome") != "committed":
            findings.append(f"the recovered pool refuses an insert: {outcome.get('message')}")
        report_findings(findings, "the source and the recovered pool accept an insert")


run_main(main)
