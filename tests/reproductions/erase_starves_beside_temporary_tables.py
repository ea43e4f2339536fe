#!/usr/bin/env python3
"""GC8: `deed gc erase` must finish while a client creates and drops temporary tables.

There is one node, no command and no fault. With --control, the drops are permanent.
"""

import itertools
import threading
import time

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    put_part,
    run_main,
)
from _deployment import report_findings

MAX_DURATION_S = 50


def run_workload(node, stop_event):
    for index in itertools.count():
        table = f"table_{index}"
        put_part(node, table, "part", {"data": b"content"})
        commit_mutations(node, {"type": "drop", "namespace": table, "permanent": IS_CONTROL})
        if stop_event.wait(0.5):
            return


def main():
    with OperatorDeployment("s3") as deployment:
        deployment.set_faults({"latency_multiplier": 0.15})
        node = deployment.start_node("n0", "--gc-interval", "1", "--gc-retention", "1")
        for name in ("part", "removed"):
            put_part(node, "source", name, {"data": name.encode()})
        commit_mutations(node, {"type": "remove", "namespace": "source", "name": "removed"})
        stop_event = threading.Event()
        thread = threading.Thread(target=run_workload, args=(node, stop_event), daemon=True)
        thread.start()
        start_time = time.monotonic()
        result = deployment.run_command(
            "gc", "erase", "--end-undo", "--max-duration", str(MAX_DURATION_S)
        )
        summary = f"exit code {result.returncode} after {time.monotonic() - start_time:.0f} s"
        check_setup(thread.is_alive(), "a mutation failed")
        stop_event.set()
        thread.join()
        report_findings([f"{summary}: {result.stderr.strip()}"] * (result.returncode != 0), summary)


run_main(main)
