#!/usr/bin/env python3
"""BAK1: no transaction is divided, also if the backup's leader refuses the snapshot of one table
(K58).

A node with `--memory-limit 256MiB` runs on the backup. An update changes 20 tables, adds 16,000
parts to the last, and moves a part from the first to the last. With --control, the limit is 2 GiB.
"""

import os

from _backup import IS_CONTROL, OperatorDeployment
from _backups_helpers import BACKUP_COMMAND, describe_result, get_led_namespaces, list_names
from _deployment import report_findings, wait_until
from _leads_helpers import commit_mutations, create_mutation, create_put, fill_table

TABLES = [f"t{index:02}" for index in range(20)]

with OperatorDeployment() as deployment:
    node = deployment.start_node("source")
    for table in TABLES:
        commit_mutations(node, create_put(table, "moved" if table == TABLES[0] else "first"))
    deployment.run_json(*BACKUP_COMMAND)
    options = ("--memory-limit", "2GiB" if IS_CONTROL else "256MiB", "--gc-interval", "2")
    backup_node = deployment.start_node("backup", *options, prefix="backup")
    deployment.run_json(*BACKUP_COMMAND)
    wait_until(lambda: TABLES[-1] in get_led_namespaces(backup_node), "the takeover", 100)
    for index in range(16):
        attributes = {"columns": os.urandom(1000).hex()}
        fill_table(node, TABLES[-1], 1000, f"part_{index}_", attributes=attributes)
    rename = create_mutation("rename", TABLES[0], name="moved", to_name="moved")
    commit_mutations(node, rename | {"to_namespace": TABLES[-1]})
    for table in TABLES:
        commit_mutations(node, create_put(table, "new"))
    for _ in range(2):
        print(describe_result(deployment.run_command(*BACKUP_COMMAND)))
    recovery = deployment.run_command("recover", prefix="backup")
    print("deed recover:", describe_result(recovery))
    owners = [table for table in TABLES[::19] if "moved" in list_names(deployment, table, "backup")]
summary = (
    f"after two runs, `deed recover` exits with {recovery.returncode}, and the backup has the "
)
summary += f"renamed part in {owners}"
report_findings([summary] * (len(owners) != 1), summary)
