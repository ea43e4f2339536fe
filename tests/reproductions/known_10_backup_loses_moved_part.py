#!/usr/bin/env python3
"""B2, X6: a part that is renamed between namespaces must be in a backup exactly once.

Clients move parts between two tables with different leaders. With --control, they rename them
within a table.
"""

import collections
import threading

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    list_parts,
    put_parts,
    run_main,
)
from _deployment import report_findings

PART_COUNT = 16
RUN_COUNT = 6


def main():
    with OperatorDeployment("s3") as deployment:
        nodes = [deployment.start_node(server_id) for server_id in "ab"]
        put_parts(
            nodes[0], "t0", {f"p{index}_0": {"data": b"%d" % index} for index in range(PART_COUNT)}
        )
        put_parts(nodes[1], "t1", {"fixed": {"data": b"fixed"}})
        expected = collections.Counter(
            part["manifest_id"] for name in ("t0", "t1") for part in list_parts(nodes[0], name)
        )
        stop_event = threading.Event()
        errors = []

        def move_part(index):
            side = 0
            try:
                while not stop_event.is_set():
                    commit_mutations(
                        nodes[index % 2],
                        {
                            "type": "rename",
                            "namespace": "t0" if IS_CONTROL else f"t{side}",
                            "name": f"p{index}_{side}",
                            "to_namespace": "t0" if IS_CONTROL else f"t{1 - side}",
                            "to_name": f"p{index}_{1 - side}",
                        },
                    )
                    side = 1 - side
            except Exception as error:
                errors.append(error)

        threads = [threading.Thread(target=move_part, args=(index,)) for index in range(PART_COUNT)]
        for thread in threads:
            thread.start()
        findings = []
        try:
            for run_number in range(1, RUN_COUNT + 1):
                # One view at a time widens the window, as over 256 namespaces do with the default.
                deployment.run_json(
                    "backup",
                    "--to",
                    "s3://deed/backup",
                    "--concurrency",
                    "1" if run_number > 2 else "256",
                )
                stored = collections.Counter(
                    manifest_id
                    for name in ("t0", "t1")
                    for manifest_id in deployment.list_manifest_ids(name, prefix="backup").values()
                )
                if stored != expected:
                    findings.append(
                        f"run {run_number} exited with 0; the backup lacks "
                        f"{(expected - stored).total()} of "
                        f"{PART_COUNT} renamed parts, and has {(stored - expected).total()} twice"
                    )
                    break
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        check_setup(not errors, f"a rename failed: {errors[:1]}")
        report_findings(findings, f"each of {RUN_COUNT} backups had every part once")


run_main(main)
