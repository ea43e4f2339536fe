#!/usr/bin/env python3
"""At its timeout, `deed gc erase` blames a healthy store instead of naming the unfinished server.

With the default gc-interval, an erasure beside a server needs far more than three seconds.

With --control, the server has a short gc-interval, and the erasure has time to finish.
"""

import sys

from _collector import put_part
from _deployment import Deployment, report_findings

IS_CONTROL = "--control" in sys.argv

with Deployment() as deployment:
    node = deployment.start_node("server", *(["--gc-interval", "0.5"] if IS_CONTROL else []))
    put_part(node, "events", "part", {"data": b"rows"})
    findings = []
    for index in range(2 if IS_CONTROL else 8):
        duration_s = 90 if IS_CONTROL else 3 + index / 10
        result = deployment.run_command("gc", "erase", "--max-duration", str(duration_s))
        print(f"exit code {result.returncode}: {result.stderr.strip()[:200]}")
        if "check that the endpoint" in result.stderr:
            findings.append(f"the erasure fails with: {result.stderr.strip()}")
            break
    report_findings(findings, "no erasure blames the store")
