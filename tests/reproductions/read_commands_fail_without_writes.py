#!/usr/bin/env python3
"""Read commands must work while the store answers reads and fails writes transiently."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _deployment import Deployment, publish_part, read_part, report_findings, send_request
from _user import exit_with_setup_error

with Deployment() as deployment:
    node = deployment.start_node("server-0")
    if publish_part(node, "table", "part", b"content")[0] != 200:
        exit_with_setup_error("the publish was not committed")
    if "--control" not in sys.argv:
        faults = json.dumps({"throttle": 1, "methods": ["PUT"]}).encode()
        if send_request(deployment.endpoint, "PUT", "/_emulator/faults", faults)[0] != 200:
            exit_with_setup_error("the emulator rejected the fault rule")
    output_directory = Path(deployment.directory.name, "copy")
    commands = [
        ["ls", "table"],
        ["resolve", "table", "part"],
        ["cat", "table", "part", "data"],
        ["fetch", "table", "part", output_directory],
        ["du"],
    ]
    with ThreadPoolExecutor() as executor:
        results = list(executor.map(lambda command: deployment.run_command(*command), commands))
    if read_part(node, "table", "part") != (200, b"content"):
        exit_with_setup_error("the running node cannot read the part either")
    failures = [
        (command[0], result)
        for command, result in zip(commands, results, strict=False)
        if result.returncode != 0
    ]
    for name, result in failures:
        print(f"deed {name}: exit code {result.returncode}: {result.stderr.splitlines()[-1]}")
    names = ", ".join(name for name, _ in failures)
    report_findings(
        [f"the read commands {names} fail although the store answers every read"]
        if failures
        else [],
        "every read command succeeded",
    )
