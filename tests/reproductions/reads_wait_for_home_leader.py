#!/usr/bin/env python3
"""After a crash between two phases, reads of a table with a healthy leader wait until the
transaction's home has a leader again.

See start_interrupted_rename for the fault, which --control leaves out.
"""

import sys

from _deployment import Deployment, report_findings
from _history import call_api, start_interrupted_rename

with Deployment() as deployment:
    leader, _ = start_interrupted_rename(deployment, has_fault="--control" not in sys.argv)
    findings = []
    for description, path in (("resolve", "parts/renamed"), ("listing", "parts")):
        status, reply = call_api(leader, "GET", f"/v1/namespaces/table/{path}", timeout_ms=15_000)
        if status != 200:
            findings.append(
                f"the {description} got status {status} after 15 s ({reply['message'][:80]})"
            )
    report_findings(findings, "the reads did not wait for a leader")
