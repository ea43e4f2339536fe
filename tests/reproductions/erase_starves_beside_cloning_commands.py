#!/usr/bin/env python3
"""GC8: `deed gc erase` must finish while `deed clone` copies a part into new tables.

There is one node, and no fault. With --control, the commands use that node with --node.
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


def run_workload(deployment, node, stop_event):
    for index in itertools.count():
        table = f"table_{index}"
        options = ("--to-namespace", table, *("--node", node["url"]) * IS_CONTROL)
        result = deployment.run_command("clone", "source", "part", "part", *options)
        check_setup(result.returncode == 0, result.stderr)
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
        thread = threading.Thread(
            target=run_workload, args=(deployment, node, stop_event), daemon=True
        )
        thread.start()
        start_time = time.monotonic()
        result = deployment.run_command("gc", "erase", "--max-duration", str(MAX_DURATION_S))
        summary = f"exit code {result.returncode} after {time.monotonic() - start_time:.0f} s"
        check_setup(thread.is_alive(), "a mutation failed")
        stop_event.set()
        thread.join()
        report_findings([f"{summary}: {result.stderr.strip()}"] * (result.returncode != 0), summary)


run_main(main)
