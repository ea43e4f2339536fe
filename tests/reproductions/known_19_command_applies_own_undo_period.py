#!/usr/bin/env python3
"""VIEW3: a drop must be undoable for the gc-undo-period of the pool's servers.

The server has an undo period of 7 days. An idle namespace is unloaded, so `deed drop` leads it. The
other options only shorten the time until the unloading. With --control, the command sends the drop
to the server with --node.
"""

import json
import sys

from _collector import (
    call_node,
    exit_with_setup_error,
    get_counter,
    get_namespace_path,
    put_part,
    require_success,
)
from _deployment import Deployment, report_findings, wait_until

UNDO_PERIOD_S = 7 * 86_400


def main():
    with Deployment() as deployment:
        node = deployment.start_node(
            "server-0",
            "--gc-undo-period",
            str(UNDO_PERIOD_S),
            "--gc-interval",
            "1",
            "--gc-retention",
            "1",
        )
        put_part(node, "events", "part_0", {"data": b"content"})
        wait_until(
            lambda: get_counter(node, "node.shards_unloaded") > 0, "the unloading of the namespace"
        )
        result = deployment.run_command(
            "drop", "events", *(("--node", node["url"]) if "--control" in sys.argv else ())
        )
        if result.returncode != 0:
            exit_with_setup_error(f"deed drop exited with {result.returncode}: {result.stderr}")
        drops = require_success(
            call_node(node, "GET", get_namespace_path("events") + "/views"), "list of views"
        )["drops"]
        print(json.dumps(drops))
    period_s = round((drops[0]["expiry_time_ms"] - drops[0]["time_ms"]) / 1000) if drops else 0
    report_findings(
        [
            f"the server has gc-undo-period {UNDO_PERIOD_S} s, but the drop can be undone for "
            f"{period_s} s"
        ]
        if period_s < UNDO_PERIOD_S - 10
        else [],
        "the drop has the server's undo period",
    )


if __name__ == "__main__":
    main()
