#!/usr/bin/env python3
"""`deed resolve` and `deed scan` read exactly the names and paths that they are given.

A part name and a file path are in square brackets. With --control, they are in parentheses.
"""

import json

from _clients import IS_CONTROL, deedstore, require_committed, run_deed
from _deployment import Deployment, report_findings

ENCLOSED_NAME, ENCLOSED_PATH = ("(a,b)", "(id)") if IS_CONTROL else ("[a,b]", "[id]")

with Deployment() as deployment:
    client = deedstore.Client(deployment.start_node("server")["url"], token="")
    for name in ("a", "b", ENCLOSED_NAME):
        require_committed(client.publish("names", name, {"data": name.encode()}))
    require_committed(client.publish("paths", "part", {"id": b"other", ENCLOSED_PATH: b"expected"}))
    resolve = run_deed(deployment, "resolve", "names", "a", ENCLOSED_NAME, "--json")
    scan = run_deed(deployment, "scan", "paths", ENCLOSED_PATH)
findings = []
names = [part and part["name"] for part in json.loads(resolve.stdout).get("parts", [])]
if names != ["a", ENCLOSED_NAME]:
    findings.append(
        f"the resolve of a and {ENCLOSED_NAME} exits with {resolve.returncode}: {names}"
    )
if scan.stdout != b"expected":
    findings.append(f"the scan of {ENCLOSED_PATH} exits with {scan.returncode}: {scan.stdout}")
report_findings(findings, "both commands read the given names")
