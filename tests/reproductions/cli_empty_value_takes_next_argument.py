#!/usr/bin/env python3
"""`--option=` with an empty value must be an error, like `--option ""`, which --control uses."""

import json
import sys

from _deployment import Deployment, publish_part, read_part, report_findings, send_request
from _user import exit_with_setup_error


def format_empty_option(name):
    return [name, ""] if "--control" in sys.argv else [f"{name}="]


with Deployment() as deployment:
    node = deployment.start_node("server-0")
    if any(publish_part(node, "table", name, b"content")[0] != 200 for name in ("first", "second")):
        exit_with_setup_error("a publish was not committed")
    revision = json.loads(send_request(node["url"], "GET", "/v1/namespaces/table/parts")[1])[
        "revision"
    ]
    findings = []

    result = deployment.run_command(
        "restore", "table", "--revision", revision, *format_empty_option("--to"), "--dry-run"
    )
    if read_part(node, "--dry-run", "first")[0] == 200:
        findings.append(
            f"`restore --to= --dry-run` exited with {result.returncode} and wrote the namespace "
            '"--dry-run"'
        )

    result = deployment.run_command(
        "rename", "table", "first", "renamed", *format_empty_option("--to-namespace"), "--json"
    )
    if read_part(node, "--json", "renamed")[0] == 200:
        findings.append(
            f"`rename --to-namespace= --json` exited with {result.returncode} and moved the part "
            "into the "
            'namespace "--json"'
        )
    report_findings(findings, "both commands rejected the empty value")
