#!/usr/bin/env python3
"""docs/views.md: "restore different prefixes in parallel" keeps sequences unique (SEQ1, S151).

Four restores with --restart copy one prefix each of one view into a table with other parts, at the
same time. One writer keeps inserting. With --control, they run one after another.
"""

import collections
import time

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    finish_command,
    list_parts,
    run_main,
)
from _backups_helpers import BackgroundLoop, open_view, put_empty_parts
from _deployment import report_findings

PREFIXES = ["a/", "b/", "c/", "d/"]


def main():
    with OperatorDeployment("s3") as deployment:
        node = deployment.start_node("server")
        for index in range(10):  # The partitions get their parts in turn.
            for prefix in PREFIXES:
                put_empty_parts(node, "source", [f"{prefix}{index}_{n}" for n in range(3)])
        for index in range(40):
            put_empty_parts(node, "t", [f"own/{index}_{n}" for n in range(3)])
        command = ["restore", "source", "--revision", open_view(deployment, "source")]
        command += ["--to", "t", "--keep-existing", "--restart"]
        processes = []
        with BackgroundLoop(lambda index: put_empty_parts(node, "t", [f"new/{index}"]), 0):
            for prefix in PREFIXES:
                processes.append(deployment.start_command(*command, "--prefix", prefix))
                time.sleep(0.1)
                if IS_CONTROL:
                    processes[-1].wait(120)
            for process in processes:
                result = finish_command(process)
                check_setup(result.returncode == 0, f"a restore failed: {result.stderr}")
        source = {part["name"]: part["sequence"] for part in list_parts(node, "source")}
        target = {part["name"]: part["sequence"] for part in list_parts(node, "t")}
        offsets = sorted({target[name] - source[name] for name in source})
        counts = collections.Counter(target.values())
        repeated_count = sum(count > 1 for count in counts.values())
        description = f"{repeated_count} sequences are repeated, and the offsets are {offsets}"
        report_findings([description] * (repeated_count > 0), description)


run_main(main)
