#!/usr/bin/env python3
"""With default options, an import from S3 over a healthy link of 50 Mbit/s commits no part.

A proxy shares the link evenly among its connections, and stops a transfer when the client
disconnects. With --control, the import has --concurrency 4.
"""

import json
import os
import subprocess
import threading
import time
from urllib.parse import urlsplit

from _deployment import report_findings
from _reports import (
    IS_CONTROL,
    CommandDeployment,
    PartitionProxy,
    check_setup,
    get_json,
    put_objects,
    run_main,
)

LINK_BYTES_PER_S = 6_250_000
PART_COUNT = 60
PART_BYTES = 8_000_000
TIMEOUT_S = 150


class BandwidthProxy(PartitionProxy):
    """Limits the bytes that all connections together receive from the target."""

    def __init__(self, target_port):
        self.lock, self.next_send_time, self.downloaded_bytes = threading.Lock(), 0, 0
        super().__init__(target_port)

    def forward_bytes(self, source, destination):
        try:
            is_download = source.getpeername()[1] == self.target_port
            while chunk := source.recv(1 << 14):
                if is_download:
                    with self.lock:
                        self.next_send_time = (
                            max(self.next_send_time, time.monotonic() - 0.02)
                            + len(chunk) / LINK_BYTES_PER_S
                        )
                        send_time = self.next_send_time
                        self.downloaded_bytes += len(chunk)
                    time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(chunk)
        except OSError:
            pass
        source.close()
        destination.close()


def main():
    with CommandDeployment("--bucket", "source") as deployment:
        put_objects(
            deployment.endpoint,
            "source",
            {f"events/part_{index}/data": os.urandom(PART_BYTES) for index in range(PART_COUNT)},
        )
        node = deployment.start_node("server")
        proxy = BandwidthProxy(urlsplit(deployment.endpoint).port)
        start_time = time.monotonic()
        try:
            result = deployment.run_command(
                "import",
                "events",
                "s3://source/events",
                "--source-endpoint",
                f"http://{proxy.address}",
                "--json",
                *(["--concurrency", "4"] * IS_CONTROL),
                timeout_s=TIMEOUT_S,
            )
            outcome = (
                f"exited with {result.returncode} "
                f"({json.loads(result.stdout).get('message', 'no error')})"
            )
        except subprocess.TimeoutExpired:
            outcome = "was still running"
        part_count = len(get_json(node, "/v1/namespaces/events/parts")["parts"])
        summary = (
            f"after {time.monotonic() - start_time:.0f} s the import {outcome}; it had downloaded "
            f"{proxy.downloaded_bytes // 10**6} MB, and committed {part_count} of {PART_COUNT} "
            "parts of 8 MB"
        )
        print(summary)
        check_setup(
            proxy.downloaded_bytes > 0.6 * PART_COUNT * PART_BYTES,
            "the proxy was slower than its limit",
        )
        report_findings([summary] if part_count < PART_COUNT else [], summary)


run_main(main)
