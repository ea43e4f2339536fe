#!/usr/bin/env python3
"""An upload that makes progress must succeed, also if one read of its files takes more than 120 s.

strace delays each read of one file, as a slow disk does for a part that exceeds the page cache. One
pass takes 130 s, so the script takes over 4 minutes. With --control, a pass takes 13 s.
"""

import os
import subprocess
import sys
import time

from _backup import IS_CONTROL, OperatorDeployment, list_parts, run_main
from _deployment import BIN_DIRECTORY, report_findings

FILE_MIB = 130
DELAY_US_PER_MIB = 100_000 if IS_CONTROL else 1_000_000
PYTHON_PROGRAM = """
import sys, deedstore
outcome = deedstore.Client(sys.argv[1]).publish("t", "python", sys.argv[2])
print(outcome)
sys.exit(not isinstance(outcome, deedstore.Committed))
"""


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("a")
        directory = deployment.get_path("part")
        directory.mkdir()
        (directory / "data").write_bytes(os.urandom(FILE_MIB << 20))
        environment = deployment.environment | {
            "PYTHONPATH": os.environ.get("DEED_CLIENT_DIRECTORY", "clients/python")
        }

        def start_slow_reader(reads_per_mib, *command):
            process = subprocess.Popen(
                [
                    "strace",
                    "-f",
                    "-o",
                    os.devnull,
                    "-P",
                    directory / "data",
                    "-e",
                    "trace=read",
                    "-e",
                    f"inject=read:delay_exit={DELAY_US_PER_MIB // reads_per_mib}",
                    *command,
                ],
                env=environment,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            deployment.processes.append(process)
            return process

        start_time = time.monotonic()
        processes = {
            "python": start_slow_reader(
                1, sys.executable, "-B", "-c", PYTHON_PROGRAM, node["url"], directory
            ),
            "cli": start_slow_reader(
                4, BIN_DIRECTORY / "deed", "publish", "t", "cli", directory, "--node", node["url"]
            ),
        }
        findings = []
        for name, process in processes.items():
            output = process.communicate(timeout=420)[0].strip()
            print(
                f"{name}: exit code {process.returncode} after "
                f"{time.monotonic() - start_time:.0f} s: {output}"
            )
            if name not in [part["name"] for part in list_parts(node, "t")]:
                findings.append(f"the {name} upload failed: {output[-250:]}")
        report_findings(findings, "both uploads were committed")


run_main(main)
