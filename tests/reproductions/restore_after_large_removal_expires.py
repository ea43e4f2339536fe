#!/usr/bin/env python3
"""The restore of the state before one large removal reads its segment once for each part.

So it binds some dozens of parts a second, and its state expires before it has finished.

With --control, the same parts are removed by transactions of 50.
"""

import os
import sys
import time

from _collector import commit_transaction, list_parts, put_part
from _deployment import Deployment, report_findings

PART_COUNT, RETENTION_S = 10000, 30
REMOVAL_SIZE = 50 if "--control" in sys.argv else PART_COUNT
NAMES = [f"part_{index:05}" for index in range(PART_COUNT)]

with Deployment() as deployment:
    node = deployment.start_node("server", "--gc-retention", str(RETENTION_S))
    put_part(node, "source", "part", {f"column_{i}.bin": os.urandom(10) for i in range(30)})
    clone = {"type": "clone", "namespace": "source", "name": "part", "to_namespace": "events"}
    for start in range(0, PART_COUNT, 1000):
        commit_transaction(node, *(clone | {"to_name": n} for n in NAMES[start : start + 1000]))
    removal = {"type": "remove", "namespace": "events"}
    operation_ids = [
        commit_transaction(
            node, *(removal | {"name": name} for name in NAMES[start : start + REMOVAL_SIZE])
        )["operation_id"]
        for start in range(0, PART_COUNT, REMOVAL_SIZE)
    ]
    start_time = time.monotonic()
    result = deployment.run_command(
        "restore", "events", "--before", operation_ids[0], "--to", "copy", "--json"
    )
    duration_s = time.monotonic() - start_time
    restored_count = len(list_parts(node, "copy"))
    print(f"exit code {result.returncode}, {restored_count} parts in {duration_s:.1f} s")
    findings = []
    if result.returncode != 0 or restored_count != PART_COUNT:
        findings.append(
            f"the restore ends after {duration_s:.0f} s with {restored_count} of {PART_COUNT} "
            f"parts: {result.stderr.strip()[-200:]}"
        )
    report_findings(findings, "the restore binds all parts within gc-retention")
