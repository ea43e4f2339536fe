#!/usr/bin/env python3
"""GC8: `deed gc erase` must finish while `deed publish` creates a new table every 5 s.

One node with default settings, and no fault. Each command publishes one file of 2 MiB. With
--control, the commands send their parts to the node with --node instead of embedding a node.
"""

import os
import sys
import threading
import time
from pathlib import Path

from _collector import commit_transaction, put_part
from _deployment import Deployment, report_findings

MAX_DURATION_S = 150


def publish_until_stopped(deployment, options, stop_event):
    directory = Path(deployment.directory.name, "part")
    directory.mkdir()
    for index in range(MAX_DURATION_S // 5 + 2):
        (directory / "data").write_bytes(os.urandom(2 << 20))
        deployment.run_command("publish", f"events_{index}", "part", str(directory), *options)
        if stop_event.wait(5):
            return


def main():
    with Deployment() as deployment:
        node = deployment.start_node("server-0")
        put_part(node, "events", "first", {"data": b"first"})
        put_part(node, "customers", "part_0", {"data": b"content"})
        commit_transaction(node, {"type": "remove", "namespace": "customers", "name": "part_0"})
        stop_event = threading.Event()
        writer = threading.Thread(
            target=publish_until_stopped,
            args=(
                deployment,
                ("--node", node["url"]) if "--control" in sys.argv else (),
                stop_event,
            ),
        )
        writer.start()
        first_round = deployment.get_committed_round()
        start_time = time.monotonic()
        result = deployment.run_command("gc", "erase", "--max-duration", str(MAX_DURATION_S))
        duration_s = time.monotonic() - start_time
        stop_event.set()
        writer.join()
        round_count = deployment.get_committed_round() - first_round
    report_findings(
        [
            f"deed gc erase failed after {duration_s:.0f} s and {round_count} rounds: "
            f"{result.stderr.strip()}"
        ]
        if result.returncode != 0
        else [],
        f"deed gc erase took {duration_s:.0f} s and {round_count} rounds",
    )


if __name__ == "__main__":
    main()
