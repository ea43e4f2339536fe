#!/usr/bin/env python3
"""VIEW3, VIEW6: writers may continue during the undo of a drop, and a repetition continues an
interrupted one.

A server merges two restored parts before the operator repeats the killed command.
With --control, the merge follows the repetition.
"""

import collections

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    list_parts,
    put_parts,
    run_main,
    stage_files,
)
from _deployment import report_findings, wait_until

PART_COUNT = 12000


def main():
    with OperatorDeployment("express") as deployment:
        node = deployment.start_node("a")
        put_parts(
            node,
            "t",
            {f"p{index:05}": {"rows": f"{index}\n".encode()} for index in range(PART_COUNT)},
        )
        drop = deployment.run_json("drop", "t")
        command = ("restore", "t", "--before", drop["operation_id"], "--to", "t", "--keep-existing")

        deployment.set_faults({"latency_multiplier": 40})
        process = deployment.start_command(*command)
        wait_until(lambda: list_parts(node, "t", prefix="p0000"), "the first restored parts")
        process.kill()
        process.wait()
        deployment.set_faults({})
        restored_count = len(list_parts(node, "t"))
        check_setup(restored_count < PART_COUNT, "the restore ended before the kill")
        print(f"the killed restore has bound {restored_count} of {PART_COUNT} parts")

        def merge_parts():
            commit_mutations(
                node,
                {
                    "type": "put",
                    "namespace": "t",
                    "name": "merged",
                    "upload_id": stage_files(node, "t", {"rows": b"0\n1\n"}),
                },
                *(
                    {"type": "remove", "namespace": "t", "name": name}
                    for name in ("p00000", "p00001")
                ),
            )

        if not IS_CONTROL:
            merge_parts()
        result = deployment.run_command(*command)
        print(f"repetition: exit code {result.returncode} {result.stderr.strip()}")
        if IS_CONTROL:
            merge_parts()
        row_counts = collections.Counter(deployment.run_command("scan", "t", "rows").stdout.split())
        check_setup(
            result.returncode != 0 or len(row_counts) == PART_COUNT,
            f"the table has {len(row_counts)} rows",
        )
        duplicates = sorted(row for row, count in row_counts.items() if count > 1)
        report_findings(
            [
                f"the repetition exited with {result.returncode}, and the table has both the "
                "sources and the "
                f"output of a merge: the rows {duplicates} occur twice"
            ]
            * bool(duplicates),
            "each row occurs once",
        )


run_main(main)
