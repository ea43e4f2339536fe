#!/usr/bin/env python3
"""The operation of a live part that a restore bound must be `committed` in the part's namespace.

With --control, `deed snapshot` binds the part.
"""

import json

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings

with Deployment() as deployment:
    client = deedstore.Client(deployment.start_node("db-1")["url"])
    require_committed(client.publish("source", "part", {"data": b"1"}))
    if IS_CONTROL:
        deployment.run_command("snapshot", "source", "target").check_returncode()
    else:
        revision = client.get_revision("source")
        deployment.run_command(
            "restore", "source", "--to", "target", "--revision", revision
        ).check_returncode()
    operation_id = client.resolve("target", "part").operation_id
    outcomes = [
        json.loads(
            deployment.run_command("operation", "target", operation_id, "--json", *options).stdout
        )["outcome"]
        for options in (("--timeout", "3"), ("--abort",))
    ]
    report_findings(
        [f"the query and the abort of a restored, live part's operation gave {outcomes}"]
        * (outcomes != ["committed"] * 2),
        "the operation is committed",
    )
