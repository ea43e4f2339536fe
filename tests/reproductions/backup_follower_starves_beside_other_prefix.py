#!/usr/bin/env python3
"""WRK4, BAK8: `deed backup --follow` starts a run every `--interval`. Here two workers follow one
source into one backup, each with its own `--prefix`, as docs/backup.md advises for a large pool.
Each table gets a part when both workers run, and the backup must have both within 8 intervals.

With --control, both workers have the common prefix of the two tables.
"""

import time

from _backup import IS_CONTROL, OperatorDeployment, finish_command, put_part, run_main
from _backups_helpers import BACKUP_COMMAND, describe_result, list_names
from _deployment import report_findings

TABLES = ("db.a", "db.b")
INTERVAL_S = 10  # The default.
MAX_INTERVAL_COUNT = 8


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")
        for table in TABLES:
            put_part(node, table, "old", {"data": table.encode()})
        deployment.run_json(*BACKUP_COMMAND)
        workers = []
        for table in TABLES:
            prefix = "db." if IS_CONTROL else table
            workers.append(
                deployment.start_command(*BACKUP_COMMAND, "--follow", "--prefix", prefix)
            )
            time.sleep(1.5 * INTERVAL_S)
        for table in TABLES:
            put_part(node, table, "new", {"data": b"new rows"})

        deadline = time.monotonic() + MAX_INTERVAL_COUNT * INTERVAL_S
        stale_tables = TABLES
        while stale_tables and time.monotonic() < deadline:
            time.sleep(2)
            stale_tables = [
                table
                for table in stale_tables
                if "new" not in list_names(deployment, table, "backup")
            ]
        # A worker that refuses to run beside another prefix tells the operator.
        has_exited_worker = any(worker.poll() is not None for worker in workers)
        for table, worker in zip(TABLES, workers, strict=False):
            worker.kill()
            result = finish_command(worker)
            report_count = result.stdout.count("earliest_instant")
            print(f"{table}: {report_count} reports; {describe_result(result)}")
        finding = (
            f"both workers run without an error, and the backup lacks a part of {stale_tables} "
            f"after {MAX_INTERVAL_COUNT} intervals"
        )
        report_findings(
            [finding] * (bool(stale_tables) and not has_exited_worker),
            "the backup has both parts, or a worker has failed",
        )


run_main(main)
