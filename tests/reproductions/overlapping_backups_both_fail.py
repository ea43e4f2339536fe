#!/usr/bin/env python3
"""BAK4: of two overlapping runs of `deed backup`, the later one must complete.

The destination is behind a slow link. The earlier run first copies parts that the source has
removed meanwhile, so the later run reaches the other parts first. With --control, the earlier run
is killed before the later one starts.
"""

import os
import time

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    finish_command,
    put_part,
    run_main,
)
from _deployment import report_findings, wait_until

REMOVED_PART_COUNT = 256  # The default of --concurrency.
KEPT_PART_COUNT = 12
LAST_TRIAL_START_S = 110


def run_trial():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")
        put_part(node, "t", "a", {"data": os.urandom(1_100_000)})
        commit_mutations(
            node,
            *(
                {"type": "clone", "namespace": "t", "name": "a", "to_name": f"a{index:03}"}
                for index in range(1, REMOVED_PART_COUNT)
            ),
        )
        for index in range(KEPT_PART_COUNT):
            put_part(node, "t", f"p{index:02}", {"data": os.urandom(2_200_000 + index * 150_000)})
        deployment.emulator_options += ["--connection-bandwidth", "1000000"]
        destination = deployment.start_process(["deed-emulator"])["endpoint"]
        command = ("backup", "--to", "s3://deed/backup", "--to-endpoint", destination)

        earlier = deployment.start_command(*command)
        # A run opens its views after it has claimed the destination.
        wait_until(
            lambda: deployment.run_json("view", "ls", "t")["views"], "the view of the earlier run"
        )
        commit_mutations(node, {"type": "drop", "namespace": "t", "prefix": "a"})
        expected = deployment.list_manifest_ids("t")
        check_setup(earlier.poll() is None, "the earlier run ended before the later one started")
        if IS_CONTROL:
            earlier.kill()
        later = deployment.run_command(*command, timeout_s=80)
        earlier = finish_command(earlier, timeout_s=80)
        for label, result in (("earlier", earlier), ("later", later)):
            print(
                f"{label} run: exit code {result.returncode} "
                f"{(result.stderr.splitlines() or [''])[-1]}"
            )
        deployment.endpoint = destination
        stored = deployment.list_manifest_ids("t", prefix="backup")
        if later.returncode != 0 or stored != expected:
            return [
                f"the later run exited with {later.returncode}, the earlier one with "
                f"{earlier.returncode}, and "
                f"the backup has {len(stored)} of {len(expected)} parts"
            ]
        return []


def main():
    deadline = time.monotonic() + LAST_TRIAL_START_S
    findings = []
    while not findings and time.monotonic() < deadline:
        findings = run_trial()
    report_findings(findings, "the later run completed in each trial")


run_main(main)
