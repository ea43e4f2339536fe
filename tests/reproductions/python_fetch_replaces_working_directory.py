#!/usr/bin/env python3
"""`Client.fetch(part, ".")` succeeds, but leaves the program in a deleted, empty directory (PY6).

With `--control`, the output directory is a subdirectory of the working directory.
"""

import contextlib
import os
from pathlib import Path

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings

with Deployment() as deployment:
    client = deedstore.Client(deployment.start_node("server-0")["url"])
    require_committed(client.publish("events", "all_1_1_0", {"data": b"1"}))
    working_directory = Path(deployment.directory.name, "work")
    working_directory.mkdir()
    output_directory = "copy" if IS_CONTROL else "."
    findings = []
    with (
        contextlib.chdir(working_directory),
        contextlib.suppress(OSError, ValueError, deedstore.InvalidRequestError),
    ):
        client.fetch(client.resolve("events", "all_1_1_0"), output_directory)
        if (names := os.listdir(output_directory)) != ["data"]:
            findings.append(
                f"fetch(part, {output_directory!r}) returned, but os.listdir of that directory "
                f"gives {names}"
            )
    report_findings(findings, "fetch filled its directory, or rejected it")
