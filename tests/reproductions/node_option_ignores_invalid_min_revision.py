#!/usr/bin/env python3
"""MIN4, CLI4: an invalid --min-revision is an error, also with --node and --version.

With --control, the command has no --version.
"""

import subprocess

from _deployment import BIN_DIRECTORY, Deployment, report_findings
from _leads_helpers import IS_CONTROL, commit_mutations, create_put

with Deployment() as deployment:
    node = deployment.start_node("server")
    version = commit_mutations(node, create_put("t", "part"))["parts"][0]["version"]
    arguments = ["resolve", "t", "part", "--min-revision", "invalid"]
    arguments += [] if IS_CONTROL else ["--version", version]
    command = [BIN_DIRECTORY / "deed", *arguments, "--node", node["url"]]
    exit_codes = [
        deployment.run_command(*arguments).returncode,
        subprocess.run(
            command, env=deployment.environment, capture_output=True, check=False
        ).returncode,
    ]
summary = f"the command exits with {exit_codes[0]} without --node, and with {exit_codes[1]} with it"
report_findings([summary] * (exit_codes[0] != exit_codes[1]), summary)
