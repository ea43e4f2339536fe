#!/usr/bin/env python3
"""docs/views.md: a restore with `restart` fails only a running restore of the same names.

Two prefixes of a table are dropped. The operator undoes both drops at the same time, each with
`--prefix PREFIX --keep-existing --restart`. With --control, one undo follows the other.
"""

import time

from _backup import IS_CONTROL, OperatorDeployment, check_setup, list_parts, run_main
from _backups_helpers import put_empty_parts
from _deployment import report_findings, wait_until


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("server")
        part_counts = {"q": 60000, "r": 20000}
        for prefix, part_count in part_counts.items():
            put_empty_parts(node, "events", [f"{prefix}{index:05}" for index in range(part_count)])
        commands = []
        for prefix in part_counts:
            drop_id = deployment.run_json("drop", "events", "--prefix", prefix)["operation_id"]
            options = ("--before", drop_id, "--prefix", prefix, "--keep-existing", "--restart")
            commands.append(("restore", "events", "--to", "events", *options))
        process = deployment.start_command(*commands[0])
        wait_until(lambda: list_parts(node, "events", prefix="q00000"), "the first part", 60)
        if IS_CONTROL:
            check_setup(process.wait(150) == 0, "the first undo has failed")
        start_time = time.monotonic()
        second_process = deployment.start_command(*commands[1])
        while second_process.poll() is None and not list_parts(node, "events", prefix="r00000"):
            time.sleep(0.2)
        duration_s = time.monotonic() - start_time
        has_failed = second_process.poll() not in (None, 0)
        error = second_process.stderr.read().strip() if has_failed else ""
    summary = f"the second undo has bound no part for {duration_s:.0f} s {error}"
    report_findings([summary] * has_failed, summary)


run_main(main)
