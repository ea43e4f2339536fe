#!/usr/bin/env python3
"""BAK1: a backup copies a live pool. Here `deed import` creates tables, and no part moves.

With --control, the commands import into tables that exist already.
"""

import itertools
import os
import threading
import time

from _backup import IS_CONTROL, OperatorDeployment, put_part, run_main
from _deployment import report_findings, wait_until

WRITER_COUNT = int(os.environ.get("WRITER_COUNT", "8"))


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")
        put_part(node, "old", "p", {"data": b"1"})
        source_directory = deployment.get_path("source")
        (source_directory / "p").mkdir(parents=True)
        (source_directory / "p/data").write_bytes(b"2")
        stop_event = threading.Event()
        results = []

        def create_tables(writer_index):
            for table_index in itertools.takewhile(
                lambda _: not stop_event.is_set(), itertools.count()
            ):
                namespace = f"t{writer_index}_{0 if IS_CONTROL else table_index}"
                results.append(deployment.run_command("import", namespace, source_directory))

        threads = [
            threading.Thread(target=create_tables, args=(index,)) for index in range(WRITER_COUNT)
        ]
        for thread in threads:
            thread.start()
        try:
            wait_until(lambda: len(results) >= WRITER_COUNT, "the first tables")
            start_time, start_count = time.monotonic(), len(results)
            result = deployment.run_command("backup", "--to", "s3://deed/backup", timeout_s=110)
            duration_s = time.monotonic() - start_time
            rate = (len(results) - start_count) / duration_s
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        errors = [each.stderr for each in results if each.returncode != 0]
        print(f"{len(errors)} of {len(results)} writer commands failed: {errors[:2]}")
        summary = (
            f"beside {rate:.1f} commands a second, the backup exited with "
            f"{result.returncode} after {duration_s:.0f} s"
        )
        report_findings([f"{summary}: {result.stderr.strip()}"] * (result.returncode != 0), summary)


run_main(main)
