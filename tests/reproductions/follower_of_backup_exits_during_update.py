#!/usr/bin/env python3
"""WRK4: `deed backup --follow` exits only for an error that needs an operator. Here one worker
follows the live pool, and another follows that backup to a second one. 40 tables keep changing, so
each update of the first backup has several transactions.

With --control, only 5 tables change.
"""

import time

from _backup import IS_CONTROL, OperatorDeployment, commit_mutations, finish_command, run_main
from _backups_helpers import BACKUP_COMMAND, BackgroundLoop, create_empty_put, describe_result
from _deployment import report_findings

TABLES = [f"t{index:02}" for index in range(5 if IS_CONTROL else 40)]
DURATION_S = 120


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")

        def insert_parts(index):
            start_index = index * 5 % len(TABLES)
            tables = TABLES[start_index : start_index + 5]
            commit_mutations(node, *(create_empty_put(table, f"p{index}") for table in tables))

        with BackgroundLoop(insert_parts, interval_s=0.1):
            deployment.run_json(*BACKUP_COMMAND)
            # Unequal intervals vary the phase between the runs of the two workers.
            deployment.start_command(*BACKUP_COMMAND, "--follow", "--undo-period", "600")
            follower = deployment.start_command(
                *("backup", "--to", "s3://deed/second", "--follow"),
                *("--interval", "7", "--undo-period", "600"),
                prefix="backup",
            )
            deadline = time.monotonic() + DURATION_S
            while follower.poll() is None and time.monotonic() < deadline:
                time.sleep(1)
        if follower.poll() is None:
            report_findings([], f"the second worker still runs after {DURATION_S} s")
        report_findings([f"the second worker has {describe_result(finish_command(follower))}"], "")


run_main(main)
