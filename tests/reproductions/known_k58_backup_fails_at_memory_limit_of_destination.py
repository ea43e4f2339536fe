#!/usr/bin/env python3
"""BAK1: a backup copies a live pool. Here a node with `--memory-limit 256MiB` runs on the backup to
free its garbage, and an update adds 16,000 parts with 2 KB of attributes to a table.

With --control, that node has a limit of 2 GiB.
"""

import os

from _backup import IS_CONTROL, OperatorDeployment, run_main
from _backups_helpers import (
    BACKUP_COMMAND,
    describe_result,
    get_led_namespaces,
    list_names,
    put_empty_parts,
)
from _deployment import report_findings, wait_until

PART_COUNT = 16_000


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        put_empty_parts(node, "t", ["first"])
        deployment.run_json(*BACKUP_COMMAND)
        memory_limit = "2GiB" if IS_CONTROL else "256MiB"
        backup_node = deployment.start_node(
            "b", "--memory-limit", memory_limit, "--gc-interval", "2", prefix="backup"
        )
        # The node takes over the namespaces of the commands that have exited.
        deployment.run_json(*BACKUP_COMMAND)
        wait_until(lambda: "t" in get_led_namespaces(backup_node), "the takeover of t", 100)
        for start_index in range(0, PART_COUNT, 1000):
            names = [f"p{index}" for index in range(start_index, start_index + 1000)]
            put_empty_parts(node, "t", names, attributes={"columns": os.urandom(1000).hex()})
        for _ in range(2):
            result = deployment.run_command(*BACKUP_COMMAND)
            print(describe_result(result))
        part_count = len(list_names(deployment, "t", "backup"))
        summary = f"the second try has {describe_result(result)}; the backup has {part_count} parts"
        report_findings([summary] * (result.returncode != 0 or part_count <= PART_COUNT), summary)


run_main(main)
