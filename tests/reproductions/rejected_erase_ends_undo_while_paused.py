#!/usr/bin/env python3
"""VIEW3, GC9: a `deed gc erase` that is rejected because the collector is paused must not end the
undo of drops.

Six nodes with default settings each lead a dropped namespace. The collector is paused, and `deed gc
erase` is tried until a drop is lost, at most 40 times. With --control, `deed gc run` is tried
instead.
"""

import random
import sys
import time

from _collector import (
    call_node,
    commit_transaction,
    exit_with_setup_error,
    get_namespace_path,
    put_part,
    require_success,
)
from _deployment import Deployment, report_findings

NODE_COUNT = 6
MAX_TRY_COUNT = 40


def find_namespaces_without_undo(nodes):
    return [
        f"table_{index}"
        for index, node in enumerate(nodes)
        if not require_success(
            call_node(node, "GET", get_namespace_path(f"table_{index}") + "/views"), "list of views"
        )["drops"]
    ]


def main():
    with Deployment() as deployment:
        deployment.endpoint = deployment.start_process(
            ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "s3", "--threads", "1"]
        )["endpoint"]
        nodes = [deployment.start_node(f"server-{index}") for index in range(NODE_COUNT)]
        for index, node in enumerate(nodes):
            put_part(node, f"table_{index}", "part_0", {"data": b"content"})
            commit_transaction(node, {"type": "drop", "namespace": f"table_{index}"})
        if deployment.run_command("gc", "pause").returncode != 0 or find_namespaces_without_undo(
            nodes
        ):
            exit_with_setup_error("deed gc pause failed, or a drop has no undo")
        findings = []
        for try_number in range(1, MAX_TRY_COUNT + 1):
            result = deployment.run_command(
                "gc",
                *(["run"] if "--control" in sys.argv else ["erase", "--end-undo"]),
                "--max-duration",
                "20",
            )
            if result.returncode != 1 or "paused" not in result.stderr:
                exit_with_setup_error(
                    f"expected a rejection, got exit code {result.returncode}: {result.stderr}"
                )
            time.sleep(random.uniform(0.7, 1.2))
            if namespaces := find_namespaces_without_undo(nodes):
                findings.append(
                    f"try {try_number} was rejected ({result.stderr.strip()}), but it ended the "
                    f"undo of {namespaces}"
                )
                break
    report_findings(findings, f"all drops can be undone after {MAX_TRY_COUNT} rejected commands")


if __name__ == "__main__":
    main()
