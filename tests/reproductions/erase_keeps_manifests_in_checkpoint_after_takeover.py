#!/usr/bin/env python3
"""GC8: `deed gc erase` must not exit with 0 while a checkpoint has the manifests of parts that were
dropped before it.

A prefix of a namespace is dropped, and its leader is killed. `deed gc erase` starts, the other node
writes a checkpoint, and a write then makes that node take the namespace over. The options only
shorten the rounds and prevent a split. With --control, the takeover precedes the erasure.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _collector import (
    commit_transaction,
    download_pool,
    exit_with_setup_error,
    get_node_status,
    put_part,
)
from _deployment import Deployment, report_findings

ATTRIBUTE_VALUE = "erased-attribute-alice@example.com"
PART_COUNTS = {"dropped": 8000, "kept": 14000}
FILES = {"data": bytes(1 << 20)}  # The size is pack-threshold, so the erasure relocates no part.
NODE_OPTIONS = ("--gc-interval", "1", "--max-shards", "1")


def create_parts(node, prefix, attribute_value):
    put_part(
        node,
        "customers",
        prefix,
        FILES,
        attributes={"email": attribute_value, "padding": "x" * 1000},
    )
    for start in range(1, PART_COUNTS[prefix], 1000):
        commit_transaction(
            node,
            *(
                {
                    "type": "clone",
                    "namespace": "customers",
                    "name": prefix,
                    "to_name": f"{prefix}_{index}",
                }
                for index in range(start, start + 1000)
            ),
        )


def main():
    with Deployment() as deployment, ThreadPoolExecutor(1) as executor:
        deployment.endpoint = deployment.start_process(
            ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "s3", "--threads", "1"]
        )["endpoint"]
        nodes = [deployment.start_node(f"server-{index}", *NODE_OPTIONS) for index in range(2)]
        create_parts(nodes[1], "dropped", ATTRIBUTE_VALUE)
        create_parts(nodes[1], "kept", "other")
        commit_transaction(
            nodes[1], {"type": "drop", "namespace": "customers", "prefix": "dropped"}
        )
        time.sleep(6)
        if "customers" not in get_node_status(nodes[1])["led_namespaces"]:
            exit_with_setup_error("server-1 does not lead the namespace")
        nodes[1]["process"].kill()

        take_over = {"type": "require", "namespace": "customers", "name": "kept"}
        if "--control" in sys.argv:
            commit_transaction(nodes[0], take_over)
        erasure = executor.submit(
            deployment.run_command, "gc", "erase", "--end-undo", "--max-duration", "100"
        )
        time.sleep(1)
        put_part(
            nodes[0], "new_table", "part_0", FILES
        )  # A new namespace causes a checkpoint after 2 s.
        time.sleep(2.5)
        commit_transaction(nodes[0], take_over)
        result = erasure.result()
        print(f"deed gc erase exited with {result.returncode}: {result.stderr.strip()}")
        objects = download_pool(deployment) if result.returncode == 0 else {}
    counts = {
        key: content.count(ATTRIBUTE_VALUE.encode())
        for key, content in objects.items()
        if ATTRIBUTE_VALUE.encode() in content
    }
    report_findings(
        [
            "deed gc erase exited with 0, but the attribute of the dropped parts is stored in "
            f"{counts}"
        ]
        if counts
        else [],
        "deed gc erase erased the manifests of the dropped parts or reported an error",
    )


if __name__ == "__main__":
    main()
