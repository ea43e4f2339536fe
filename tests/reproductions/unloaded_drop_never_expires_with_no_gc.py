#!/usr/bin/env python3
"""GC7, GC5: dropped parts must leave the store after the undo period, as long as rounds commit.

The server has --no-gc, and `deed gc run` runs repeatedly. A dropped namespace is unloaded during
its undo period. The other options only shorten the default times. With --control, the server runs
the collector too.
"""

import sys
import time

from _collector import (
    commit_transaction,
    exit_with_setup_error,
    find_keys_with_text,
    get_counter,
    put_part,
)
from _deployment import Deployment, report_findings, wait_until

UNDO_PERIOD_S = 45
MAX_DELAY_S = 90
MARKER = b"dropped-file-content."


def main():
    with Deployment() as deployment:
        node = deployment.start_node(
            "server-0",
            "--gc-interval",
            "1",
            "--gc-retention",
            "1",
            "--gc-erasure-period",
            "10",
            "--receipt-retention",
            "45",
            "--gc-undo-period",
            str(UNDO_PERIOD_S),
            *(() if "--control" in sys.argv else ("--no-gc",)),
        )
        put_part(node, "customers", "part_0", {"data": MARKER * 100_000})
        commit_transaction(node, {"type": "drop", "namespace": "customers"})
        expiry_time = time.monotonic() + UNDO_PERIOD_S
        wait_until(
            lambda: get_counter(node, "node.shards_unloaded") > 0,
            "the unloading of the namespace",
            timeout_s=30,
        )
        while (
            keys := find_keys_with_text(deployment, MARKER)
        ) and time.monotonic() < expiry_time + MAX_DELAY_S:
            if (result := deployment.run_command("gc", "run")).returncode != 0:
                exit_with_setup_error(
                    f"deed gc run exited with {result.returncode}: {result.stderr}"
                )
            time.sleep(2)
        delay_s = time.monotonic() - expiry_time
        round_number = deployment.get_committed_round()
    report_findings(
        [
            f"{delay_s:.0f} s after the end of the undo period, in round {round_number}, the "
            "dropped file is "
            f"stored in {keys}"
        ]
        if keys
        else [],
        f"the dropped file was deleted {delay_s:.0f} s after the undo period",
    )


if __name__ == "__main__":
    main()
