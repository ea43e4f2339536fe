#!/usr/bin/env python3
"""GC8: `deed gc erase` must not exit with 0 while the store has the manifests of parts that were
dropped before it.

One node with default settings. A namespace is dropped, and `deed gc erase` runs while clients
publish small parts to another namespace. With --control, no client publishes during the erasure.
"""

import os
import sys
import threading
import time

from _collector import (
    commit_transaction,
    download_pool,
    exit_with_setup_error,
    find_keys_with_text,
    put_part,
)
from _deployment import Deployment, publish_part, report_findings

PART_COUNT = 20
WRITER_COUNT = 8
MAX_PUBLISH_COUNT = 200  # For each writer; this takes about 15 s.
ATTRIBUTE_VALUE = "erased-attribute-alice@example.com"
FILE_PATH = "erased-path-alice.bin"
FILE_CONTENT = b"erased-file-content"


def publish_until_stopped(node, writer_index, stop_event):
    for sequence_number in range(MAX_PUBLISH_COUNT):
        if stop_event.wait(0.01):
            return
        publish_part(node, "events", f"part_{writer_index}_{sequence_number}", os.urandom(100))


def main():
    with Deployment() as deployment:
        deployment.endpoint = deployment.start_process(
            ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "s3", "--threads", "1"]
        )["endpoint"]
        node = deployment.start_node("server-0")
        for index in range(PART_COUNT):
            put_part(
                node,
                "customers",
                f"part_{index}",
                {FILE_PATH: FILE_CONTENT},
                attributes={"email": ATTRIBUTE_VALUE},
            )
        commit_transaction(node, {"type": "drop", "namespace": "customers"})
        if not find_keys_with_text(deployment, ATTRIBUTE_VALUE.encode()):
            exit_with_setup_error(
                "the scan of the store does not find the attribute before the erasure"
            )
        time.sleep(2)

        stop_event = threading.Event()
        writers = [
            threading.Thread(target=publish_until_stopped, args=(node, index, stop_event))
            for index in range(0 if "--control" in sys.argv else WRITER_COUNT)
        ]
        for writer in writers:
            writer.start()
        result = deployment.run_command("gc", "erase", "--end-undo", "--max-duration", "130")
        stop_event.set()
        for writer in writers:
            writer.join()
        if result.returncode != 0:
            exit_with_setup_error(f"deed gc erase exited with {result.returncode}: {result.stderr}")

        objects = download_pool(deployment)
        findings = []
        for label, text in (
            ("attribute", ATTRIBUTE_VALUE.encode()),
            ("file path", FILE_PATH.encode()),
            ("file content", FILE_CONTENT),
        ):
            if counts := {
                key: content.count(text) for key, content in objects.items() if text in content
            }:
                findings.append(
                    f"deed gc erase exited with 0, but the {label} of the dropped parts is "
                    f"stored in {counts}"
                )
    report_findings(findings, "the store has no attribute, path or content of the dropped parts")


if __name__ == "__main__":
    main()
