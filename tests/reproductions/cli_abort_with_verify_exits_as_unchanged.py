#!/usr/bin/env python3
"""`deed operation --abort --verify --node URL` aborts the operation, prints no outcome, and exits
with 2 (CLI1).

With `--control`, the command also gets the pool's options.
"""

import subprocess

from _clients import IS_CONTROL
from _deployment import (
    BIN_DIRECTORY,
    Deployment,
    generate_operation_id,
    publish_part,
    report_findings,
)

with Deployment() as deployment:
    node = deployment.start_node("server-0")
    operation_id = generate_operation_id()
    pool_options = ["--pool", "s3://deed/pool"] if IS_CONTROL else []
    result = subprocess.run(
        [
            BIN_DIRECTORY / "deed",
            "operation",
            "events",
            operation_id,
            "--abort",
            "--verify",
            "--node",
            node["url"],
            "--endpoint",
            deployment.endpoint,
            *pool_options,
        ],
        env=deployment.environment,
        capture_output=True,
        text=True,
        check=False,
    )
    _, outcome = publish_part(node, "events", "all_1_1_0", b"data", operation_id)
    is_aborted = outcome.get("reason") == "aborted"
    report_findings(
        [
            f"exit code {result.returncode} means that nothing changed, but the operation id is "
            "refused for good: "
            f"{result.stderr.strip()}"
        ]
        if result.returncode in (1, 2) and is_aborted
        else [],
        f"exit code {result.returncode}, and is_aborted is {is_aborted}",
    )
