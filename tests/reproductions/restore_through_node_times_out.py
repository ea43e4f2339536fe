#!/usr/bin/env python3
"""VIEW5, VIEW6: a restore through a node must complete while its copies progress, or continue when
repeated.

Added store latency makes the copies of 400 removed parts outlast the default timeout, as larger
parts would. With --control, the store has its usual latency.
"""

import os
import subprocess

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    commit_mutations,
    list_parts,
    put_parts,
    run_main,
)
from _deployment import BIN_DIRECTORY, report_findings

PART_COUNT = 400


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")
        names = [f"p{index:03}" for index in range(PART_COUNT)]
        put_parts(node, "t", {name: {"data": os.urandom(100)} for name in names})
        removal = commit_mutations(
            node, *({"type": "remove", "namespace": "t", "name": name} for name in names)
        )
        deployment.set_faults({"latency_multiplier": 1 if IS_CONTROL else 10})
        errors = []
        for _ in range(2):
            result = subprocess.run(
                [
                    BIN_DIRECTORY / "deed",
                    "restore",
                    "t",
                    "--before",
                    removal["operation_id"],
                    "--to",
                    "restored",
                    "--node",
                    node["url"],
                ],
                env=deployment.environment,
                capture_output=True,
                text=True,
                timeout=140,
                check=False,
            )
            part_count = len(list_parts(node, "restored"))
            print(
                f"restore: exit code {result.returncode}, {part_count} of {PART_COUNT} parts "
                f"{result.stderr.strip()}"
            )
            if result.returncode == 0 and part_count == PART_COUNT:
                report_findings([], "the restore is complete")
            errors.append(result.stderr.strip())
        report_findings([f"the restore and its repetition both failed: {errors}"], "")


run_main(main)
