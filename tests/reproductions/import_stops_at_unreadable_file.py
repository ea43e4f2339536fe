#!/usr/bin/env python3
"""MIG3: a part that fails is named, and the others continue.

One file of the source has no read permission. With --control, it is a symbolic link instead.
"""

import ctypes
import subprocess

from _backup import IS_CONTROL, OperatorDeployment, check_setup, list_parts, run_main
from _deployment import BIN_DIRECTORY, report_findings

PART_COUNT = 3000
PR_CAPBSET_DROP = 24
CAP_DAC_OVERRIDE = 1
CAP_DAC_READ_SEARCH = 2


def drop_permission_capabilities():
    """Makes file modes apply to a child of root. The call fails harmlessly for any other user."""
    for capability in (CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH):
        ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, capability, 0, 0, 0)


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("a")
        source = deployment.get_path("source")
        for index in range(PART_COUNT):
            (source / f"p{index:04}").mkdir(parents=True)
            (source / f"p{index:04}/data").write_text(str(index))
        bad_path = source / "p0010/other"
        if IS_CONTROL:
            bad_path.symlink_to("data")
        else:
            bad_path.touch(mode=0)
            check_setup(
                subprocess.run(
                    ["cat", bad_path],
                    preexec_fn=drop_permission_capabilities,
                    check=False,
                    capture_output=True,
                ).returncode
                != 0,
                f"{bad_path} is readable",
            )

        result = subprocess.run(
            [
                BIN_DIRECTORY / "deed",
                "import",
                "t",
                source,
                "--pool",
                "s3://deed/pool",
                "--endpoint",
                deployment.endpoint,
            ],
            env=deployment.environment,
            preexec_fn=drop_permission_capabilities,
            capture_output=True,
            text=True,
            timeout=150,
            check=False,
        )
        print(f"import: exit code {result.returncode}\n{result.stdout}{result.stderr}")
        part_count = len(list_parts(node, "t"))
        report_findings(
            [
                f"one unreadable file ended the import after {part_count} of {PART_COUNT - 1} "
                "intact parts"
            ]
            * (part_count != PART_COUNT - 1),
            "the import has all intact parts",
        )


run_main(main)
