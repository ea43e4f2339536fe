#!/usr/bin/env python3
"""BAK1: a run updates the backup whatever the memory of its leaders. A table has 1,000 parts with
1,500 files each, and then gets 11,000 empty parts. The backup's node has `--memory-limit 256MiB`.
With --control, the limit is 4 GiB.
"""

import os
import re
from pathlib import Path

from _backup import IS_CONTROL, OperatorDeployment, put_part, run_main
from _backups_helpers import BACKUP_COMMAND, describe_result, get_led_namespaces, list_names
from _deployment import report_findings, wait_until
from _leads_helpers import commit_mutations, create_mutation, fill_table

MEMORY_LIMIT_MIB = 4096 if IS_CONTROL else 256


def get_peak_memory_mib(node):
    status = Path(f"/proc/{node['process'].pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("source")
        put_part(node, "table", "wide", {os.urandom(100).hex(): b"" for _ in range(1500)})
        for batch_index in range(10):
            names = [f"wide_{batch_index}_{index}" for index in range(100)]
            commit_mutations(
                node,
                *(create_mutation("clone", "table", name="wide", to_name=name) for name in names),
            )
        deployment.run_json(*BACKUP_COMMAND)
        options = ("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB", "--gc-interval", "2")
        backup_node = deployment.start_node("backup", *options, prefix="backup")
        deployment.run_json(*BACKUP_COMMAND)
        wait_until(lambda: "table" in get_led_namespaces(backup_node), "the takeover", 100)
        print(f"before the update, the node has used {get_peak_memory_mib(backup_node)} MiB")
        fill_table(node, "table", 11_000)
        for _ in range(2):
            result = deployment.run_command(*BACKUP_COMMAND)
            print(describe_result(result))
        part_count = len(list_names(deployment, "table", "backup"))
        peak_mib = get_peak_memory_mib(backup_node)
        summary = (
            f"the second run exits with {result.returncode}, the backup has {part_count} of 12001 "
            f"parts, and its node has used {peak_mib} of {MEMORY_LIMIT_MIB} MiB"
        )
        is_wrong = result.returncode != 0 or part_count != 12_001 or peak_mib > MEMORY_LIMIT_MIB
        report_findings([summary] * is_wrong, summary)


run_main(main)
