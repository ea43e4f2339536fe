#!/usr/bin/env python3
"""GC8: `deed gc erase` must finish while older parts are renamed to the table of another leader.

There is no fault. A first erasure moves two parts into a pack. The renamed parts are clones, so
the pack stays full. With --control, the renames stay within their table.
"""

import os
import threading
import time

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    put_parts,
    run_main,
)
from _deployment import report_findings

PART_COUNT = 100
MAX_DURATION_S = 40
NODE_OPTIONS = ("--gc-interval", "1", "--gc-retention", "1")


def rename_parts(nodes, stop_event):
    for index in range(PART_COUNT):
        if stop_event.wait(0.5):
            return
        rename = {
            "type": "rename",
            "namespace": "source",
            "name": f"part_{index}",
            "to_namespace": "source" if IS_CONTROL else "target",
            "to_name": f"renamed_{index}",
        }
        # A table with only one writer would move to that node.
        commit_mutations(nodes[index % 2], rename)


def main():
    with OperatorDeployment("s3") as deployment:
        deployment.set_faults({"latency_multiplier": 0.15})
        nodes = [deployment.start_node(name, *NODE_OPTIONS) for name in ("n0", "n1")]
        put_parts(
            nodes[0], "source", {name: {"data": os.urandom(100)} for name in ("part", "other")}
        )
        check_setup(deployment.run_command("gc", "erase").returncode == 0, "an erasure failed")
        clone = {"type": "clone", "namespace": "source", "name": "part"}
        commit_mutations(
            nodes[0], *({**clone, "to_name": f"part_{index}"} for index in range(PART_COUNT))
        )
        put_parts(nodes[1], "target", {"first": {"data": b"content"}})
        stop_event = threading.Event()
        thread = threading.Thread(target=rename_parts, args=(nodes, stop_event), daemon=True)
        thread.start()
        start_time = time.monotonic()
        result = deployment.run_command("gc", "erase", "--max-duration", str(MAX_DURATION_S))
        summary = f"exit code {result.returncode} after {time.monotonic() - start_time:.0f} s"
        check_setup(thread.is_alive(), "a rename failed")
        stop_event.set()
        thread.join()
        report_findings([f"{summary}: {result.stderr.strip()}"] * (result.returncode != 0), summary)


run_main(main)
