#!/usr/bin/env python3
"""BAK1: a backup copies a live pool. Here 20 transactions a second, of independent clients, each
create two tables, such as a table and its materialized view. No part moves.

With --control, each table has its own transaction.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _backup import IS_CONTROL, OperatorDeployment, put_part, run_main
from _backups_helpers import (
    BACKUP_COMMAND,
    BackgroundLoop,
    create_empty_put,
    describe_result,
    send_transaction,
)
from _deployment import report_findings


def main():
    with OperatorDeployment("s3") as deployment, ThreadPoolExecutor(500) as executor:
        node = deployment.start_node("a")
        put_part(node, "old", "p", {"data": b"rows"})

        def create_tables(index):
            puts = [create_empty_put(f"{kind}{index}", "p") for kind in "tv"]
            for mutations in [puts[:1], puts[1:]] if IS_CONTROL else [puts]:
                send_transaction(node, *mutations)

        start_time = time.monotonic()
        with BackgroundLoop(
            lambda index: executor.submit(create_tables, index), 0.05, 4000
        ) as loop:
            result = deployment.run_command(*BACKUP_COMMAND, timeout_s=300)
        summary = (
            f"after {time.monotonic() - start_time:.0f} s and {2 * loop.call_count} new tables, "
            "the "
            f"backup has {describe_result(result)}"
        )
        report_findings([summary] * (result.returncode != 0), summary)


run_main(main)
