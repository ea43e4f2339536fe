#!/usr/bin/env python3
"""GC8: `deed gc erase` must finish while a client clones a part of an idle, unloaded table.

There is one node, no command and no fault. With --control, a write loads that table first.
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
from _deployment import report_findings, wait_until

MAX_DURATION_S = 50


def is_unloaded(deployment, namespace):
    binding = deployment.run_json("inspect", "--namespace", namespace)["metadata"]["value"]
    return int(binding["terms"][-1]["log_id"], 16) == 0


def run_workload(node, stop_event):
    for index in itertools.count():
        clone = {"type": "clone", "namespace": "source", "name": "part", "to_namespace": "target"}
        commit_mutations(node, {**clone, "to_name": f"part_{index}"})
        if stop_event.wait(0.5):
            return


def main():
    with OperatorDeployment("s3") as deployment:
        deployment.set_faults({"latency_multiplier": 0.15})
        node = deployment.start_node("n0", "--gc-interval", "1", "--gc-retention", "1")
        for name in ("part", "other"):
            put_part(node, "source", name, {"data": name.encode()})
        wait_until(lambda: is_unloaded(deployment, "source"), "the table to be unloaded")
        for table in ("target", "source") if IS_CONTROL else ("target",):
            put_part(node, table, "first", {"data": b"content"})
        stop_event = threading.Event()
        thread = threading.Thread(target=run_workload, args=(node, stop_event), daemon=True)
        thread.start()
        start_time = time.monotonic()
        result = deployment.run_command("gc", "erase", "--max-duration", str(MAX_DURATION_S))
        summary = f"exit code {result.returncode} after {time.monotonic() - start_time:.0f} s"
        check_setup(thread.is_alive(), "a mutation failed")
        stop_event.set()
        thread.join()
        report_findings([f"{summary}: {result.stderr.strip()}"] * (result.returncode != 0), summary)


run_main(main)
