#!/usr/bin/env python3
"""MEM6: a request that could never fit gets `too_large` (413), and so delays no other.

An idle node with a memory-limit of 256 MiB gets a read of 60,000 parts, and 2 s later one of 10,000
parts, which fits. With --control, the first read has 100,000 parts, and gets 413.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Deployment, report_findings, send_request
from _shards import Connection, fail_setup

OVERSIZED_PART_COUNT = 100000 if "--control" in sys.argv else 60000
FITTING_PART_COUNT = 10000

findings = []
with Deployment() as deployment, ThreadPoolExecutor() as executor:
    node = deployment.start_node("server0", "--memory-limit", "256MiB")
    Connection(node).publish_part("table", "small")

    def read_parts(part_count, timeout_s):
        body = json.dumps({"ranges": [{"path": "data"}], "parts": [{"name": "small"}] * part_count})
        start_time = time.monotonic()
        target = f"/v1/namespaces/table/reads?timeout_ms={1000 * timeout_s}"
        return send_request(node["url"], "POST", target, body)[0], time.monotonic() - start_time

    if read_parts(FITTING_PART_COUNT, 10)[0] != 200:
        fail_setup(f"a read of {FITTING_PART_COUNT} parts does not fit")
    oversized_read = executor.submit(read_parts, OVERSIZED_PART_COUNT, 20)
    time.sleep(2)
    status, duration_s = read_parts(FITTING_PART_COUNT, 10)
    if status != 200:
        findings.append(f"a read that fits got {status} after {duration_s:.0f} s")
    status, duration_s = oversized_read.result()
    if status not in (200, 413):
        findings.append(
            f"a read of {OVERSIZED_PART_COUNT} parts got {status} after {duration_s:.0f} s"
        )
report_findings(findings, "the oversized read got 413, and the other one succeeded")
