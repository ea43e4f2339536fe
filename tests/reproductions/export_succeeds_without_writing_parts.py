#!/usr/bin/env python3
"""MIG4: an export that exits with 0 must leave one instant of its namespace in the directory.

The operator clears the directory with `rm -rf DIRECTORY/*`, which leaves the hidden `.deed`.
With --control, `.deed` is removed too.
"""

import os
import shutil
import subprocess

from _backup import IS_CONTROL, OperatorDeployment, check_setup, put_parts, run_main
from _deployment import report_findings, wait_until

PART_COUNT = 300


def clear_directory(directory):
    subprocess.run(["sh", "-c", 'rm -rf "$0"/*', directory], check=True)
    if IS_CONTROL:
        shutil.rmtree(directory / ".deed")


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")
        put_parts(
            node, "t", {f"p{index:03}": {"data": os.urandom(100)} for index in range(PART_COUNT)}
        )
        findings = []

        def check_export(label, directory, expected_names, prefix="pool"):
            result = deployment.run_command("export", "t", directory, "--json", prefix=prefix)
            names = {path.parent.name for path in directory.glob("[!.]*/data")}
            print(
                f"{label}: exit code {result.returncode}, {result.stdout.strip()}, {len(names)} "
                "parts on disk"
            )
            check_setup(
                result.returncode == 0 or not IS_CONTROL, f"{label} failed in an empty directory"
            )
            if result.returncode == 0 and names != expected_names:
                findings.append(
                    f"{label} exited with 0, and the directory has {len(names & expected_names)} "
                    "of "
                    f"{len(expected_names)} parts"
                )

        names = set(deployment.list_manifest_ids("t"))
        finished = deployment.get_path("finished")
        deployment.run_json("export", "t", finished)
        clear_directory(finished)
        check_export("the export after a finished one", finished, names)

        interrupted = deployment.get_path("interrupted")
        process = deployment.start_command("export", "t", interrupted, "--concurrency", "1")
        index_path = interrupted / ".deed/parts-1-of-1.incomplete/index"
        wait_until(
            lambda: index_path.exists() and index_path.read_bytes().count(b"\n") >= 30,
            "30 indexed parts",
        )
        check_setup(process.poll() is None, "the export ended before the kill")
        process.kill()
        process.wait()
        clear_directory(interrupted)
        check_export("the export after a killed one", interrupted, names)

        # The directory holds a complete export of the first pool.
        other_node = deployment.start_node("b", prefix="other")
        put_parts(other_node, "t", {"other": {"data": b"other"}})
        reused = deployment.get_path("reused")
        if not IS_CONTROL:
            deployment.run_json("export", "t", reused)
        check_export("the export of another pool", reused, {"other"}, prefix="other")
        report_findings(findings, "each export wrote all parts, or failed")


run_main(main)
